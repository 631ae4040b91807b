"""`trefoil sql`, from scripts and at a terminal, and the shells' completions."""

import contextlib
import csv
import io
import json
import os
import pty
import select
import subprocess

from harness import PATIENCE, trefoil, wait_until
from harness.command import BINARY, environment

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) AS g (n) WHERE n % 7 = 8"


def sql(cluster, *arguments, check=True):
    return trefoil("sql", "--url", cluster.url, *arguments, check=check)


def test_a_script_runs_until_its_first_error_and_names_the_line(shared_cluster, tmp_path):
    script = tmp_path / "script.sql"
    script.write_text(
        "-- A table;\n"
        "CREATE TABLE notes (time timestamptz, who text, said text, PRIMARY KEY (time, who));\n"
        "INSERT INTO notes VALUES\n"
        "  (now(), 'a', 'one;\n\"two\", three'), (now(), 'b', ''), (now(), 'c', NULL);\n"
        "\\d notes\n"
        "SELECT nothing\n"
        "FROM notes;\n"
        "DROP TABLE notes;\n"
    )
    done = sql(shared_cluster, "-f", script, check=False)
    assert done.returncode == 1 and "script.sql, line 7" in done.stderr and "42703" in done.stderr
    assert "ok: 3 rows" in done.stdout and "timestamp with time zone" in done.stdout

    query = "SELECT who, said FROM notes ORDER BY who"
    rows = [{"who": "a", "said": 'one;\n"two", three'}, {"who": "b", "said": ""}, {"who": "c", "said": None}]
    assert [json.loads(line) for line in sql(shared_cluster, "--json", "-c", query).stdout.splitlines()] == rows
    text = sql(shared_cluster, "--csv", "-c", query).stdout
    assert next(csv.DictReader(io.StringIO(text))) == rows[0] and text.endswith('b,""\nc,\n')
    assert "by_time" in sql(shared_cluster, "-c", "\\d").stdout
    assert "trefoil import" in sql(shared_cluster, "-c", "COPY notes FROM STDIN", check=False).stderr


def test_a_table_has_every_row_and_no_command_for_the_terminal(shared_cluster):
    text = sql(shared_cluster, "-c", "SELECT n, chr(27) || '[2J' FROM generate_series(1, 2500) AS g (n)").stdout
    assert text.count("[2J") == 2500 and "\x1b" not in text and text.endswith("(2,500 rows)\n")


def test_an_error_that_quotes_stored_text_has_no_command_for_the_terminal(shared_cluster):
    said = sql(shared_cluster, "-c", "SELECT (chr(27) || '[2J')::int", check=False).stderr
    assert "[2J" in said and "\x1b" not in said


def test_a_script_is_sent_with_its_carriage_returns(shared_cluster, tmp_path):
    (script := tmp_path / "script.sql").write_bytes(
        b"\\timing\r\n\r\nSELECT 'a\r\nb\r\r\n' AS t;\r\n-- a comment\rSELECT 'c' AS t;\r\n"
    )
    answers = sql(shared_cluster, "--json", "-f", script).stdout.splitlines()
    assert [json.loads(line)["t"] for line in answers] == ["a\r\nb\r\r\n", "c"]


def test_a_closed_output_is_forgiven_only_in_the_last_statement(shared_cluster):
    def exit_code(*commands):
        arguments = [BINARY, "sql", "--url", shared_cluster.url, *(f"--command={it}" for it in commands)]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, env=environment({})) as shell:
            shell.stdout.readline()
            shell.stdout.close()
            return shell.wait(PATIENCE)

    long = "SELECT generate_series(1, 100000);"
    assert [exit_code(f"{long}\nSELECT 1"), exit_code(f"{long} SELECT 1"), exit_code(long, "SELECT 1")] == [1, 1, 1]
    assert [exit_code(f"{long}\n-- done\n"), exit_code(f"SELECT 1; {long}")] == [0, 0]


@contextlib.contextmanager
def at_a_terminal(cluster, home):
    terminal, other_end = pty.openpty()
    shell = subprocess.Popen(
        ["setsid", "--ctty", "--wait", BINARY, "sql", "--url", cluster.url],
        stdin=other_end,
        stdout=other_end,
        stderr=other_end,
        env=environment({"HOME": str(home), "TERM": "xterm"}),
    )

    def type_and_see(keys, *expected, never=None):
        os.write(terminal, keys.encode())
        shown = ""
        for text in expected:
            while text not in shown:
                assert select.select([terminal], [], [], PATIENCE)[0], f"no {text!r} in {shown!r}"
                shown += os.read(terminal, 4096).decode()
            before, shown = shown.split(text, 1)
            assert never is None or never not in before.split(), before

    try:
        type_and_see("", "trefoil=> ")
        yield type_and_see
        type_and_see("\x04")
        assert shell.wait(PATIENCE) == 0
    finally:
        shell.kill()
        os.close(terminal)
        os.close(other_end)


def test_at_a_terminal_ctrl_c_cancels_a_statement_and_the_shell_goes_on(shared_cluster, tmp_path):
    with at_a_terminal(shared_cluster, tmp_path) as type_and_see:
        type_and_see("SELECT 6 *\r", "trefoil-> ")
        type_and_see("700;\r", "4200", "(1 row)", "trefoil=> ")
        type_and_see(f"{ENDLESS};\r")
        running = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system%'"
        wait_until(lambda: shared_cluster.value(running), "it runs")
        type_and_see("\x03", "57014", "trefoil=> ")
        type_and_see("ALTER USER nobody PASSWORD 'secret';\r", "error", "trefoil=> ")
        type_and_see("VERIFY BACKUP FROM '/nowhere' WITH (aws_session_token = 'secret');\r", "error", "trefoil=> ")
    history = (tmp_path / ".trefoil_history").read_text()
    assert "700" in history and "secret" not in history


def pasted(*lines):
    return "\x1b[200~" + "\n".join(lines) + "\x1b[201~\r"


def test_nothing_that_was_meant_for_a_block_runs_outside_it(shared_cluster, tmp_path):
    def end_its_connection():
        others = "FROM pg_stat_activity WHERE application_name = 'paster'"
        assert shared_cluster.sql(f"SELECT pg_terminate_backend(pid) {others}") == [(True,)]
        wait_until(lambda: not shared_cluster.value(f"SELECT count(*) {others}"), "it has ended")

    shared_cluster.sql("DROP TABLE IF EXISTS spared; CREATE TABLE spared AS SELECT 1 AS n")
    name, delete = "SET application_name = 'paster';\r", "DELETE FROM spared;"
    with at_a_terminal(shared_cluster, tmp_path) as type_and_see:
        type_and_see(pasted("BEGIN;", delete, "COPY spared FROM STDIN;", "COMMIT;"), "cannot COPY", "not run", "trefoil=!> ")
        type_and_see("COMMIT;\r", "rolled back", "trefoil=> ", never="ok")

        type_and_see("BEGIN; SAVEPOINT s;\r", "trefoil=*> ")
        type_and_see("SELEC 1;\r", "42601", "trefoil=!> ")
        type_and_see("ROLLBACK TO s;\r", "ok", "trefoil=*> ")
        type_and_see("COMMIT;\r", "ok", "trefoil=> ")

        type_and_see(name, "ok", "trefoil=> ")
        end_its_connection()
        type_and_see(pasted("BEGIN;", delete), "error", "not run", "trefoil=!> ")
        type_and_see(f"{delete}\r", "end it with ROLLBACK", "trefoil=!> ")
    assert shared_cluster.sql("TABLE spared") == [(1,)]


def test_bash_completes_commands_and_flags():
    def completions(*words):
        script = f"""source <({BINARY} completions bash)
            COMP_WORDS=(trefoil {" ".join(words)}) COMP_CWORD={len(words)}
            _trefoil trefoil {words[-1]} "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}" """
        return subprocess.run(["bash", "-c", script], capture_output=True, text=True, check=True).stdout.split()

    assert completions("ver") == ["verify"]
    assert completions("status", "--wa") == ["--wait"]


def test_json_keeps_the_values_of_columns_of_one_name(shared_cluster):
    printed = sql(shared_cluster, "--json", "-c", "SELECT 1 AS a, 2 AS a, 3 AS a_2, 4 AS a").stdout
    assert json.loads(printed) == {"a": "1", "a_3": "2", "a_2": "3", "a_4": "4"}
