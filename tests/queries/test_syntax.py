"""Forms that the parser, or the binder, once read otherwise than PostgreSQL does."""

import contextlib
import itertools
import struct
from random import Random

import psycopg
import pytest

from differential.verdict import DIFFERENT, EQUAL, REFUSED, Failure, judge, reply

TABLE = "masts (time timestamptz, site text, n int, PRIMARY KEY (time, site))"
ROWS = """VALUES ('2026-10-01Z', 'a', 1), ('2026-10-02Z', 'a', NULL), ('2026-10-03Z', 'İzmir', 5),
    ('2026-10-04Z', 'µm', 3), ('2026-10-05Z', 'μm', 0), ('2026-10-06Z', 'οδός', -3)"""
#: Cached plans and stages. A template is built by a worker the first time, and run by the node the second.
WAYS = [("on", "off"), ("on", "off"), ("off", "on")]
#: Letters whose capitals and small forms do not pair off, and some whose do.
LETTERS = "iIİısSſkK\u212aσςΣµμΜßẞǆǅǄéÉ1"

#: Each query ends with a semicolon, and has just one right order.
CASES = {
    "not binds less tightly than what follows exists": """
        SELECT NOT EXISTS (SELECT 1) IS NULL, NOT EXISTS (SELECT 1) IN (true, false), NOT EXISTS (SELECT 1);
        SELECT n FROM masts m WHERE NOT EXISTS (SELECT FROM masts WHERE n > m.n) < (n > 0) ORDER BY 1""",
    "clauses after brackets belong to the query within them": """
        (SELECT n FROM masts LIMIT 2) ORDER BY 1 DESC;
        (SELECT n FROM masts OFFSET 1) ORDER BY 1;
        (SELECT n FROM masts ORDER BY 1 LIMIT 2) OFFSET 1;
        ((SELECT n FROM masts LIMIT 2)) ORDER BY time DESC;
        (SELECT site FROM masts ORDER BY 1) FETCH FIRST ROW WITH TIES;
        (WITH two AS (SELECT 2) SELECT n FROM masts) ORDER BY time DESC LIMIT (TABLE two);
        SELECT sum(n) FROM ((SELECT n FROM masts LIMIT 2) ORDER BY n) x;
        (VALUES (1), (3) UNION ALL SELECT 2 LIMIT 1) ORDER BY 1 DESC""",
    "a position after a column with the name of a clause is one": """
        SELECT site AS values, n FROM masts ORDER BY values, 2 DESC;
        SELECT DISTINCT ON (x.on, 2) x.on, n FROM (SELECT n > 0 AS on, n FROM masts) x ORDER BY x.on, 2 DESC""",
    "two signs leave a position one": "SELECT site, n FROM masts ORDER BY -(-2) DESC, - -1",
    "a cached plan meets no error that a full one avoids": """
        SELECT count(*) FROM masts WHERE 3 <> 3 AND n IN (SELECT site::int FROM masts);
        SELECT count(*) FROM masts WHERE 3 <> 3 AND n IN (SELECT sqrt(n)::int FROM masts)""",
    "case protects a subquery from any error of its values": """
        SELECT CASE WHEN n > 9 THEN (SELECT max(ln(n)) FROM masts) END FROM masts;
        SELECT CASE WHEN n > 9 THEN (SELECT max(site::date) FROM masts) END FROM masts""",
    "trim keeps its side": """
        SELECT trim(LEADING 'xax', 'x'), trim(TRAILING 'xax', 'x'), trim(BOTH 'xax', 'x'), trim('xax', 'x');
        SELECT trim(FROM 'xax', 'x'), trim(LEADING FROM ' a '), trim(TRAILING 'x' FROM 'xax'), trim(' a ');
        SELECT trim('a' FROM site), count(*) FROM masts GROUP BY trim('a' FROM site) ORDER BY 1""",
    "a list may begin with a subquery": """
        SELECT n FROM masts WHERE n IN ((SELECT max(n) FROM masts), 1) ORDER BY 1;
        SELECT n FROM masts WHERE n NOT IN ((SELECT min(n) FROM masts) + 3, (1)) ORDER BY 1;
        SELECT n FROM masts WHERE n IN ((SELECT n + 2 FROM masts)) AND (n, 1) IN ((3, 1), (4, 1)) ORDER BY 1""",
    "words of other databases are names": """
        SELECT top, div, xor, member FROM (SELECT 1 top, 2 div, 3 xor, 4 member) sample;
        WITH start AS (SELECT 1 a) SELECT * FROM start settings, start output, start;
        SELECT time "Time", text "Text" FROM (SELECT time, site AS text FROM masts) view ORDER BY 1;
        SELECT trim FROM (SELECT 1 AS trim) x;
        SELECT exists, cube, rollup FROM (SELECT 1 exists, 2 cube, 3 rollup) partition GROUP BY cube, rollup, exists""",
    "rare spellings mean the same": """
        SELECT n</* less */1, n*/**/2, site||/**/'b' FROM masts ORDER BY time;
        SELECT n FROM masts WHERE n BETWEEN ASYMMETRIC 1 AND 3 AND site LIKE SOME ('{a%,_m}') ORDER BY 1 FOR READ ONLY;
        SELECT (time, time) OVERLAPS (time, interval '1 day') FROM masts;
        SELECT interval '5' minute, interval '5' AS minutes""",
    "ilike compares small letters": f"""
        SELECT site FROM masts WHERE site ILIKE 'izmir' OR site ILIKE 'µ_' OR site ILIKE '%Σ' ORDER BY 1;
        SELECT a, b, a ILIKE b, a NOT ILIKE '%' || b, a ILIKE ANY (ARRAY[b])
          FROM string_to_table('{LETTERS}', NULL) a, string_to_table('{LETTERS}', NULL) b ORDER BY 1, 2""",
    "a regular expression ignores case letter by letter": f"""
        SELECT b, a, a ~* b, a ~* ('[' || b || ']'), a ~* ('[^' || b || ']'), a ~* ('[0-' || b || ']')
          FROM string_to_table('{LETTERS}', NULL) b, string_to_table('{LETTERS}', NULL) a ORDER BY 1, 2;
        SELECT a, a ~* '[j-t]', a ~* '[[:upper:]]', a ~* '[^[:lower:]]', a ~* '[\\u0049-]', a ~ '(?i)\\u0073'
          FROM string_to_table('{LETTERS}', NULL) a ORDER BY 1""",
    "a collation that only orders leaves case alone": """
        SELECT upper(site) FROM (SELECT * FROM masts ORDER BY site COLLATE "C", time LIMIT 5) x
          WHERE site COLLATE "C" > 'a' AND lower(site) <> '' ORDER BY lower(site) COLLATE "C", upper(site) COLLATE "C"
        """,
    "the c collation is no matter for ascii": r"""
        SELECT upper(site COLLATE "C"), initcap(site::name), site::name ILIKE 'A', site::name ~* ANY ('{A}'),
          regexp_replace(site::name, '\w', 'b') FROM masts WHERE site = 'a';
        SELECT site::name ~ '^µ.$', site COLLATE "C" SIMILAR TO '_m', site::name LIKE ANY ('{_m}'),
          regexp_match(site::name, '[a-z]+\d?'), substring(site::name, 2) FROM masts ORDER BY time;
        SELECT upper(site::name::text COLLATE "default") FROM masts ORDER BY site::text COLLATE "C", time""",
    "the c collation stays with its own column": """
        SELECT 'a'::name || '', upper(min(site)), upper(max(site)) FROM masts;
        WITH x AS (SELECT 'a'::name AS who, site::name AS c, site || '' AS s FROM masts)
          SELECT upper(who), lower(s), (SELECT upper(max(site)) FROM masts) FROM x ORDER BY c""",
    "a name of the catalog has a case only in ascii": """
        SELECT upper('éa'::name), lower('ÉA'::name), 'éa'::name ILIKE 'Éa', 'éa'::name ILIKE 'éA', upper(nspname),
          nspname NOT ILIKE 'P%' FROM pg_namespace WHERE nspname ILIKE 'PUB_IC'""",
    "a collation or a subscript keeps the name of a column": """
        SELECT 1::text COLLATE "C", (CASE WHEN true THEN ARRAY[1] END)[1], ('{1}'::int[])[1]""",
    "a reserved word is an alias in quotes": 'SELECT "and".n FROM masts "and", (SELECT 1) AS "where" ORDER BY 1',
    "gmt is called so": "SET TIME ZONE 'gmt'; SELECT time, to_char(time, 'TZ OF') FROM masts ORDER BY 1",
    "a logarithm near a power of ten has its digits": """
        SELECT log10(x), ln(x), log(x, 2) FROM unnest('{22026.465794806717, 22027.1, 2.7183, 2.71829, 0.0000453999}'::numeric[]) x""",
    "a negative zero keeps its sign": "SELECT to_char('-0'::float4, '99.9EEEE'), to_char('-1e-9'::float8, '9EEEE')",
    "a decimal that is cast to a double rounds as one": """
        SELECT a::int, b::int FROM (SELECT n * 0.5 a, (n * 0.5)::float8 b, n FROM masts) x ORDER BY n;
        SELECT max((n * 0.5)::float8)::int, max(n * 0.5)::int FROM masts;
        SELECT (n * 0.5)::float8, count(*) FROM masts GROUP BY n * 0.5 ORDER BY 1;
        SELECT (lag(n, 1, 2.5) OVER w)::int, (lag(n * 0.5, 1, 2.5::float8) OVER w)::int,
          (lead(n, 3, n * 0.5) OVER w)::int FROM masts WINDOW w AS (ORDER BY time) ORDER BY time""",
    "types meet two at a time": """
        SELECT 16777217 UNION ALL SELECT 1::real UNION ALL SELECT 16777217 UNION ALL SELECT 1::float8;
        SELECT 16777217 UNION ALL SELECT 1::float8 UNION ALL SELECT 1::real;
        SELECT * FROM (SELECT 1 a) x JOIN (SELECT 1.0::numeric a) y USING (a)""",
}


@pytest.fixture(scope="module")
def connections(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        ours.execute(f"CREATE TABLE {TABLE} WITH (time_window = '365 days')")
        # A read-only transaction may write to a temporary table.
        theirs.execute(f"CREATE TABLE {TABLE}")
        yield ours, theirs
        theirs.execute("DROP TABLE masts")


@pytest.fixture
def both(connections):
    """A connection to Trefoil and one to PostgreSQL, with the same rows in each."""
    for connection in connections:
        connection.execute(f"RESET ALL; TRUNCATE masts; INSERT INTO masts {ROWS}")
    return connections


def verdict(both, sql, parameters=None):
    ours, theirs = (reply(connection, sql, parameters) for connection in both)
    assert not isinstance(theirs, Failure), f"{sql}: {theirs}"
    return judge(ours, theirs)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.replace(" ", "_"))
def test_as_in_postgresql(both, case):
    for sql, way in itertools.product(CASES[case].split(";"), WAYS):
        both[0].execute("SET trefoil.plan_cache = {}; SET trefoil.distribute = {}".format(*way))
        found = verdict(both, sql)
        assert found.kind == EQUAL, f"{sql}, {way}: {found.detail}"


@pytest.mark.parametrize(
    "condition",
    [
        "site = 'a' END time < '2026-10-02'",
        "CASE WHEN site = 'a' THEN true END END AND time < '2026-10-02'",
        "NOT EXISTS (SELECT 1) IS NULL",
        "site ILIKE 'μm' OR site ~* '^izmir$'",
        "site IN ((SELECT site FROM masts LIMIT 1) ORDER BY time DESC)",
        "site = 'a' AND 1 #--2\n 1 = 0",
    ],
)
def test_a_delete_removes_the_rows_that_postgresql_does(both, condition):
    ours, theirs = (reply(connection, f"DELETE FROM masts WHERE {condition}") for connection in both)
    assert type(ours) is type(theirs), (ours, theirs)
    assert verdict(both, "SELECT * FROM masts ORDER BY time").kind == EQUAL


@pytest.mark.parametrize(
    "rest",
    ["masts LIMIT", "masts END", "masts AND WHERE true", "masts * m", "ONLY (masts)", "masts current_date", "masts AS WHERE"]
    + [f"masts USING (SELECT 1) {alias}" for alias in ["AND", "NOT", "AS WHERE", "'a'", "x GLOBAL"]]
    + ["masts USING unnest(ARRAY[1]) x WITH", "masts USING unnest(ARRAY[1]) WITH WHERE true"],
)
def test_a_delete_takes_no_stray_keyword_for_an_alias(both, rest):
    ours, theirs = (reply(connection, f"DELETE FROM {rest}") for connection in both)
    assert type(ours) is type(theirs), (ours, theirs)
    assert verdict(both, "SELECT * FROM masts ORDER BY time").kind == EQUAL


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT interval '5' minutes",
        "SELECT time + interval '1' week FROM masts",
        "SELECT 'a' LIKE 'a' ESCAPE '#' || ''",
        'SELECT U&"n" FROM (SELECT 1 u, 3 n) x',
        "SELECT 1 FROM masts a LEFT JOIN masts b CROSS JOIN masts c ON true",
        "SELECT 1 FROM masts a JOIN masts b JOIN masts c USING (n) USING (n)",
        "SELECT n FROM masts FETCH FIRST ROW ONLY OFFSET 1",
        "SELECT 'a' LIKE ALL (SELECT site FROM masts)",
        "SELECT CASE WHEN true THEN 1 END end",
        "SELECT n values, n like FROM masts format",
        "SELECT true BETWEEN 1 > 2 AND true",
        "SELECT * FROM CAST(1 AS int)",
        "SELECT substring('abc' FOR 1 FROM 2)",
        "SELECT ((SELECT n FROM masts) ORDER BY 1 LIMIT 1)",
        "SELECT upper('é'::name)",
        """SELECT upper(s) FROM masts, LATERAL (SELECT site COLLATE "C" AS s) x""",
        r"""SELECT 'é' COLLATE "C" ~ '\w'""",
        "SELECT 'i'::name ILIKE 'İ'",
        "SELECT site::name ~ ANY ('{a,[[:alpha:]]m}') FROM masts",
        "SELECT regexp_replace(site::name, 'Σ', '', 1, 0, 'i') FROM masts",
        "SELECT upper(min(site::name::text)) FROM masts WHERE n < 0",
        "SELECT upper(s) FROM (SELECT 'a'::text UNION SELECT site::name FROM masts) x (s)",
        "SELECT (SELECT upper(s)) FROM (SELECT site::name || '' AS s FROM masts GROUP BY 1) x",
        """SELECT upper(s) FROM (SELECT 'é' COLLATE "C" AS s) x""",
        """SELECT upper(site COLLATE "C") FROM masts""",
        """SELECT site ILIKE '%' COLLATE "C" FROM masts""",
        """SELECT lower(s) FROM (SELECT site COLLATE "C" AS s FROM masts) x""",
    ],
)
def test_what_would_be_misread_is_refused_as_unsupported(both, sql):
    assert verdict(both, sql).kind == REFUSED


@pytest.mark.parametrize("rest", ["n = 1 AND", "n = 1 END", "n BETWEEN 1 AND 2 OR n > > 1", "CASE WHEN true THEN true END, 1"])
def test_a_mistake_is_still_a_syntax_error(both, rest):
    assert reply(both[0], f"SELECT n FROM masts WHERE {rest}").sqlstate == "42601"


@pytest.mark.parametrize("word", ["global", "with"])
def test_a_stray_word_after_a_table_is_a_syntax_error(both, word):
    for alias in ["x", "AS x", "x (n)", "WITH ORDINALITY x", 'WITH ORDINALITY AS "x" (n, m)']:
        for rest in ["", "WHERE true", "JOIN masts ON true"]:
            assert reply(both[0], f"SELECT 1 FROM unnest(ARRAY[1]) {alias} {word} {rest}").sqlstate == "42601"


@pytest.mark.parametrize(
    "sql",
    [
        "WITH recursive AS (SELECT 1) TABLE recursive",
        "SELECT ARRAY[1]::int ARRAY[1]",
        "WITH x AS (SELECT 1) SELECT 1 or FROM x",
        "WITH x AS (SELECT 1) SELECT 1 like FROM x",
        "SELECT '{a}'::text ARRAY, CAST('{a}' AS text ARRAY), x.array FROM (SELECT 1 AS array) x",
        *("SELECT collation for ('a')", "SELECT treat(1 AS int)", "SELECT 'a' IS JSON", "SELECT 'a'::national character varying"),
        "SELECT global.n FROM masts global ORDER BY 1",
        "SELECT CAST(unnest(ARRAY['2026-10-01Z']) AS timestamp(3) WITH TIME ZONE), unnest(ARRAY[1]) AS with",
    ],
)
def test_a_rare_name_or_type_is_no_syntax_error(both, sql):
    assert verdict(both, sql).kind != DIFFERENT


def test_make_timestamptz_reports_a_wrong_field_before_a_wrong_zone(both):
    for fields, zone in itertools.product(["2026, 13, 1, 0, 0, 0", "2026, 1, 1, 25, 0, 0", "300000, 1, 1, 0, 0, 0"], ["x", "1"]):
        ours, theirs = (reply(it, f"SELECT make_timestamptz({fields}, '{zone}')").sqlstate for it in both)
        assert ours == theirs


def test_cases_that_are_nested_too_deeply_are_no_syntax_error(both):
    assert reply(both[0], "SELECT " + "CASE WHEN true THEN " * 101 + "1" + " END" * 101).sqlstate.startswith("54")
    assert verdict(both, "SELECT x.case, CASE x.case WHEN 1 THEN x.case END FROM (SELECT 1 AS case) x").kind == EQUAL


def test_an_untyped_parameter_beside_a_decimal_rounds_as_a_numeric(both):
    for sql in ["SELECT (0.5 * $1)::int", "SELECT round(x) FROM (SELECT n * 0.5 + $1 - 5 AS x FROM masts) y ORDER BY 1"]:
        assert verdict(both, sql, ["5"]).kind == EQUAL, sql
    assert verdict(both, "SELECT $1 / 2, (0.5 * $1)::int", ["5"]).kind == EQUAL
    assert verdict(both, "SELECT 9007199254740992 IN ($1, 1.5)", ["9007199254740993"]).kind == EQUAL


@pytest.mark.parametrize("zone", ["'UTC+3'", "0", "'+00:00'"])
def test_a_zone_that_is_only_an_offset_has_no_abbreviation(both, zone):
    for connection in both:
        connection.execute(f"SET TIME ZONE {zone}")
    found = [verdict(both, f"SELECT to_char(max(time), '{field}') FROM masts").kind for field in ("TZ", "OF TZH")]
    assert found == [REFUSED, EQUAL]


@pytest.mark.parametrize(
    "steps",
    [
        "BEGIN READ WRITE",
        "BEGIN READ ONLY, READ WRITE",
        "BEGIN; BEGIN READ ONLY",
        "BEGIN READ WRITE; COMMIT; BEGIN",
        "BEGIN READ WRITE; SET TRANSACTION READ ONLY",
        "BEGIN READ WRITE; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN",
    ],
)
def test_a_connection_that_is_read_only_writes_only_when_told_that_it_may(both, steps):
    outcomes = []
    for connection in both:
        for sql in ["SET default_transaction_read_only = on", *steps.split(";")]:
            connection.execute(sql)
        outcomes.append(getattr(reply(connection, "DELETE FROM masts"), "sqlstate", None))
        connection.execute("COMMIT")
        connection.execute("RESET ALL")
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize(
    "steps",
    [
        "BEGIN READ ONLY; SET TRANSACTION READ WRITE",
        "BEGIN; SET default_transaction_read_only = on",
        "SET default_transaction_read_only = on; BEGIN; SET default_transaction_read_only = off",
        "SET default_transaction_read_only = on; BEGIN; SET TRANSACTION READ WRITE",
        "BEGIN; SELECT 1; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s",
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s",
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SAVEPOINT t; RELEASE t",
        "BEGIN READ ONLY; SAVEPOINT s; RELEASE s",
    ],
)
def test_a_transaction_is_read_only_when_it_is_in_postgresql(shared_cluster, postgres, steps):
    outcomes = []
    for server in (shared_cluster, postgres):
        with server.connect() as connection:
            for sql in steps.split(";"):
                connection.execute(sql)
            outcomes.append(getattr(reply(connection, "DROP TABLE IF EXISTS never_made"), "sqlstate", None))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("step", ["SELECT 1", "SAVEPOINT s"])
def test_a_transaction_that_is_under_way_stays_read_only(shared_cluster, step):
    with shared_cluster.connect() as connection:
        for change in ("SET TRANSACTION READ WRITE", "BEGIN READ WRITE"):
            assert reply(connection, f"BEGIN READ ONLY; {step}; {change}").sqlstate == "25001"
            connection.execute("ROLLBACK")


@pytest.mark.parametrize("change", ["SET TRANSACTION READ WRITE", "BEGIN READ WRITE"])
def test_a_message_that_has_run_a_query_stays_read_only(shared_cluster, change):
    with shared_cluster.connect() as connection:
        connection.execute("SET default_transaction_read_only = on")
        write = f"{change}; DROP TABLE IF EXISTS never_made"
        for before in ("", "SELECT 1; COMMIT;", "BEGIN; SELECT 1; COMMIT;", "BEGIN; SELECT 1; ROLLBACK;"):
            connection.execute("SELECT 1")
            connection.execute(f"{before} {write}; COMMIT")
        assert reply(connection, f"SELECT 1; {write}").sqlstate == "25001"


@pytest.mark.parametrize(
    "messages",
    [
        *("BEGIN; {}; ROLLBACK", "BEGIN; {} | SELECT 1 / 0 | COMMIT", "{}; SELECT 1 / 0", "{}; BEGIN; ROLLBACK"),
        *("BEGIN; SAVEPOINT s; {}; ROLLBACK TO s; COMMIT", "BEGIN; {}; SAVEPOINT s; ROLLBACK TO s; COMMIT"),
        *("{} | BEGIN; ROLLBACK | SELECT 1 / 0", "{}; COMMIT; SELECT 1 / 0", "BEGIN; {}; COMMIT; BEGIN; ROLLBACK"),
    ],
)
def test_a_rollback_closes_the_held_cursors_of_its_transaction_and_no_others(shared_cluster, postgres, messages):
    outcomes = []
    for server in (shared_cluster, postgres):
        with server.connect() as connection:
            for message in messages.format("DECLARE held CURSOR WITH HOLD FOR SELECT 1").split("|"):
                reply(connection, message)
            outcomes.append(getattr(reply(connection, "FETCH held"), "sqlstate", None))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("zone", ["0", "'-0'", "'+00:00'", "'UTC+0'", "'utc'", "-3", "5.5"])
def test_an_offset_of_zero_is_not_shown_as_utc(both, zone):
    for connection in both:
        connection.execute(f"SET TIME ZONE {zone}")
    assert verdict(both, "SHOW TimeZone").kind == EQUAL
    # A client may put back what it was shown.
    assert verdict(both, "SELECT set_config('TimeZone', $1, false)", [both[0].info.parameter_status("TimeZone")]).kind == EQUAL
    assert verdict(both, "SELECT max(time) FROM masts").kind == EQUAL


def test_a_cursor_is_not_read_in_another_zone(both):
    ours = both[0]
    ours.execute("BEGIN; DECLARE days CURSOR WITH HOLD FOR SELECT time::date::text FROM masts ORDER BY 1")
    ours.execute("SAVEPOINT opened; SET TIME ZONE 'America/New_York'")
    assert reply(ours, "FETCH days").sqlstate == "0A000"
    ours.execute("ROLLBACK TO opened")
    assert reply(ours, "FETCH days").rows == [("2026-10-01",)]
    # PostgreSQL works out the other rows at the commit.
    ours.execute("SET TIME ZONE 'America/New_York'; COMMIT; RESET timezone")
    assert reply(ours, "FETCH days").sqlstate == "0A000"
    ours.execute("CLOSE days")


@pytest.mark.parametrize("message", ["{}", "BEGIN; {}; COMMIT"])
def test_a_held_cursor_keeps_its_values_and_shows_them_in_the_zone_of_each_fetch(both, message):
    declare = "DECLARE held CURSOR WITH HOLD FOR SELECT time, time::text, ARRAY[time] FROM masts ORDER BY 1"
    for connection in both:
        connection.execute(message.format(f"SET LOCAL TIME ZONE 'America/New_York'; {declare}"))
    for sql in ["FETCH held", "SET TIME ZONE 'Asia/Tokyo'", "FETCH 2 held", "RESET ALL", "FETCH ALL held", "CLOSE held"]:
        found = verdict(both, sql)
        assert found.kind == EQUAL, f"{sql}: {found.detail}"


def test_a_binary_array_that_does_not_start_at_one_is_refused(both):
    def first_item(start):
        array = struct.pack("!9i", 1, 0, 23, 2, start, 4, 10, 4, 20)
        result = both[0].pgconn.exec_params(b"SELECT ($1)[1]", [array], [1007], [1])
        return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)

    assert [first_item(1), first_item(0)] == [b"10", b"0A000"]


def test_a_binary_array_is_not_read_as_another_type_or_length_than_it_has(both):
    def read(element, count, *items):
        array = struct.pack("!5i", 1, 0, element, count, 1) + b"".join(struct.pack("!i", 4) + it for it in items)
        results = [it.pgconn.exec_params(b"SELECT $1::int[]", [array], [0], [1]) for it in both]
        return {it.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or it.get_value(0, 0) for it in results}

    one = struct.pack("!i", 1)
    assert read(23, 2, one, one) == {b"{1,1}"}
    assert read(700, 1, struct.pack("!f", 1)) == {b"42804"}
    assert read(23, 1, one, one) == {b"22P03"}


@pytest.mark.parametrize("data", [b"1,2026-10-07,b\r\r\n", b"1,2026-10-07,b\n\\.\n2,2026-10-08,b\n"])
def test_a_csv_gets_no_cr_added_to_a_key_and_loses_no_rows_after_an_end_mark(both, data):
    for connection in both:
        with pytest.raises(psycopg.DataError), connection.cursor().copy("COPY masts (n, time, site) FROM STDIN CSV") as copy:
            copy.write(data)


@pytest.mark.parametrize("format, site", [("csv", b"b\\"), ("text", b"b\\\\")])
def test_a_key_that_ends_in_a_backslash_gets_no_cr_added(both, format, site):
    statement = f"COPY masts (n, time, site) FROM STDIN (FORMAT {format}, DELIMITER ',')"
    for connection in both:
        with pytest.raises(psycopg.DataError), connection.cursor().copy(statement) as copy:
            copy.write(b"1,2026-10-07," + site + b"\r\r\n")


def test_a_file_whose_lines_end_in_cr_is_not_skipped_as_its_header(both):
    with pytest.raises(psycopg.errors.BadCopyFileFormat), both[0].cursor().copy("COPY masts FROM STDIN CSV HEADER") as copy:
        copy.write(b"time,site,n\r2026-10-07,b,1\r2026-10-08,b,2\r")


def test_like_and_ilike_agree_with_postgresql_on_all_short_patterns(both):
    def texts(letters, most):
        every = ("".join(it) for size in range(most + 1) for it in itertools.product(letters, repeat=size))
        return "unnest(ARRAY[{}])".format(", ".join(f"'{text}'" for text in every))

    patterns = texts(["a", "B", "%", "_", r"\%"], 4)
    sql = f"""SELECT p, array_agg(t ORDER BY t) FILTER (WHERE t ILIKE p), count(*) FILTER (WHERE t LIKE ANY (ARRAY[p]))
        FROM {patterns} p, {texts("Ab%", 4)} t GROUP BY 1 ORDER BY 1"""
    assert verdict(both, sql).kind == EQUAL


def test_operators_without_brackets_bind_as_in_postgresql(both):
    """The generators of `differential` put every operand in brackets."""
    random = Random(1)
    operands = ["n", "2", "3", "true", "false", "(n > 0)", "EXISTS (SELECT 1)", "NOT EXISTS (SELECT 1)", "(SELECT 1)", "'1'"]
    prefixes = ["NOT ", "NOT ", "- ", "~ ", "@ "]
    suffixes = [" IS NULL", " NOTNULL", " IS NOT FALSE", "::int", " IN (1, 2)", " NOT IN (true)", " = ANY ('{t}')"]
    operators = ["+", "-", "*", "&", "#", "<<", "=", "<>", "<", ">=", "AND", "OR", "IS DISTINCT FROM"]

    def term():
        prefix, suffix = (random.choice(some) * (random.random() < 0.3) for some in (prefixes, suffixes))
        return prefix + random.choice(operands) + suffix

    asked = 0
    while asked < 300:
        rest = "".join(f" {random.choice(operators)} {term()}" for _ in range(random.choice([0, 1, 2])))
        sql = f"SELECT {term()}{rest} AS x FROM masts ORDER BY time"
        if not isinstance(reply(both[1], sql), Failure):
            asked += 1
            found = verdict(both, sql)
            assert found.kind != DIFFERENT, f"{sql}: {found.detail}"


@pytest.mark.parametrize(
    "message",
    [
        "SET LOCAL TIME ZONE 'America/New_York'; DELETE FROM masts WHERE time < '2026-10-02'",
        "SELECT set_config('TimeZone', 'America/New_York', true); DELETE FROM masts WHERE time < '2026-10-02'",
        "SET LOCAL TIME ZONE 'America/New_York'; COMMIT; DELETE FROM masts WHERE time < '2026-10-02'",
        "SET TRANSACTION READ ONLY; DELETE FROM masts",
        "SET TIME ZONE 'Asia/Tokyo'; SET LOCAL TIME ZONE 'America/New_York'",
        "SET TIME ZONE 'Asia/Tokyo'; SELECT 1 / 0",
        "SET TIME ZONE 'Asia/Tokyo'; COMMIT; RESET ALL; SELECT 1 / 0",
        "SET TIME ZONE 'Asia/Tokyo'; BEGIN; ROLLBACK",
    ],
)
@pytest.mark.parametrize("is_pipeline", [False, True], ids=["message", "pipeline"])
def test_the_statements_of_one_message_share_their_settings(both, message, is_pipeline):
    for connection in both:
        with contextlib.suppress(psycopg.errors.DivisionByZero, psycopg.errors.ReadOnlySqlTransaction):
            with connection.pipeline() if is_pipeline else contextlib.nullcontext():
                for sql in message.split(";") if is_pipeline else [message]:
                    connection.execute(sql, prepare=False)
    assert verdict(both, "SELECT time::text, site FROM masts ORDER BY 1").kind == EQUAL
    both[0].execute("DELETE FROM masts")


@pytest.mark.parametrize(
    "rest",
    [r", U&'Pass\0077ord', 'hunter2'", r", 'hunter2', u&'Pass\+000077ord'", r" WHERE U&'Pass\0077ord' <> 'hunter2'"],
    ids=["before", "after", "condition"],
)
def test_a_keyword_with_a_unicode_escape_hides_the_strings_of_its_query(shared_cluster, rest):
    name = f"escaped_keyword_{len(rest)}_"
    with shared_cluster.node(1).connect() as connection:
        connection.execute(f"SELECT 1 AS {name}{rest}")
        listed = [sql for (sql,) in connection.execute("SELECT sql FROM system.queries") if name in sql]
    assert listed and "hunter2" not in str(listed)


@pytest.mark.parametrize(
    "sql",
    [
        "TRUNCATE masts, spare.masts",
        "UPDATE spare.masts SET n = public.masts.n FROM public.masts",
        "CREATE VIEW spare.v AS SELECT current_setting('app.tenant', true)",
        "UPDATE masts SET n = length(current_setting('TimeZone'))",
        "WITH x AS (SELECT 1) INSERT INTO spare.masts VALUES (DEFAULT)",
        "CREATE TABLE spare.u (trefoil_row int)",
        "CREATE TABLE spare.u (trefoil_writer int)",
        "CREATE TEMP TABLE scratch (n int); SET TRANSACTION READ ONLY; INSERT INTO scratch VALUES (1)",
    ],
)
def test_a_statement_that_postgresql_takes_fails_only_as_unsupported(both, sql):
    for connection in both:
        connection.execute("BEGIN; CREATE SCHEMA spare; CREATE TABLE spare.masts (n int)")
        try:
            connection.execute(sql)
        except psycopg.errors.FeatureNotSupported:
            assert connection is both[0]
        finally:
            connection.execute("ROLLBACK")


def test_an_update_can_be_prepared(both):
    for connection in both:
        connection.execute("PREPARE change (int) AS UPDATE masts SET n = $1 WHERE site = $2")
        assert connection.execute("EXECUTE change (7, 'a')").statusmessage == "UPDATE 2"
    assert verdict(both, "SELECT * FROM masts ORDER BY time").kind == EQUAL
