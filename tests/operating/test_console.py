"""The web console, in a real browser, on a cluster with TLS and passwords."""

import contextlib
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from harness import PATIENCE, readings, wait_until
from harness.browser import launch
from harness.known_issues import known_under_load
from harness.lost_answers import losing_answers
from harness.readings import LAYOUTS, grid
from harness.steps.users import ENDLESS

MARKUP = "<img src=x onerror=alert(1)>"


expect.set_options(timeout=1000 * PATIENCE)


@pytest.fixture(scope="module")
def secure(shared_secure_cluster):
    shared_secure_cluster.sql(readings.create())
    readings.copy(shared_secure_cluster, grid(200, turbines=32, sensors=16))
    shared_secure_cluster.sql("CHECKPOINT")
    return shared_secure_cluster


@pytest.fixture(scope="module")
def browser():
    with launch() as browser:
        yield browser


@contextlib.contextmanager
def console(browser, node, path="", zone=None, **login):
    """The console's page. It must raise no error, break no rule of its policy, and ask nothing of any other host."""
    address = f"http{'s' if node.authorities else ''}://127.0.0.1:{node.http_port}/"
    with browser.new_context(http_credentials=login or None, ignore_https_errors=True, timezone_id=zone) as context:
        page, complaints = context.new_page(), []
        page.on("pageerror", lambda error: complaints.append(error))
        page.on("dialog", lambda dialog: complaints.append(dialog))
        page.on("console", lambda line: "Failed to load resource" in line.text or complaints.append(line.text))
        page.on("request", lambda request: request.url.startswith(address) or complaints.append(request.url))
        page.goto(address + path)
        yield page
        assert complaints == []


def as_admin(browser, cluster, path="", zone=None):
    return console(browser, cluster.node(1), path, zone, username="trefoil", password=cluster.password)


def run(page, statement):
    page.fill("#statement", statement)
    page.press("#statement", "Control+Enter")


def test_a_click_shows_the_advice_on_layouts(browser, secure):
    secure.sql("SELECT stddev(value) FROM readings WHERE turbine = 't003'")
    wait_until(lambda: secure.value("SELECT scans FROM trefoil_advise('readings')"), "the scan has been counted")
    with as_admin(browser, secure) as page:
        page.click("#advise")
        expect(page.locator("#advice h3")).to_contain_text("Advice for readings")
        expect(page.locator("#advice tbody tr").first).to_contain_text("by_region (region, model, ")


def test_the_editor_plots_an_answer_and_shows_what_each_layout_would_cost(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        expect(page.locator("#examples button")).to_have_text(["One moment", "One region", "One sensor"])
        run(page, "SELECT time, model, avg(value) FROM readings WHERE sensor = 'x001' GROUP BY 1, 2 ORDER BY 1, 2")
        expect(page.locator("#result tbody tr")).to_have_count(600)
        expect(page.locator("#plot .u-label")).to_contain_text(["m0", "m1", "m2"])
        expect(page.locator(".cost .name")).to_have_text(LAYOUTS)
        expect(page.locator(".cost", has_text="chosen")).to_have_count(1)
        page.click("text=Run it on each")
        expect(page.locator("#verdict")).to_contain_text("All gave the same answer")

        run(page, f"""SELECT '{MARKUP}' AS "{MARKUP}", 9007199254740993 + n FROM generate_series(0, 1) AS t(n)""")
        expect(page.locator("#result tbody tr").first).to_have_text(f"{MARKUP}9007199254740993")
        run(page, f'SELECT "{MARKUP}"')
        expect(page.locator("#result .bad")).to_contain_text(MARKUP)
        assert page.locator("main img").count() == 0
        run(page, "SELECT * FROM generate_series(1, 9000000000000)")
        expect(page.locator("#outcome")).to_contain_text("The first ")
        wait_until(lambda: secure.value("SELECT count(*) FROM system.queries WHERE state = 'running'") == 1, "it stops")

        page.click("nav >> text=Cluster")
        expect(page.locator(".layout .figure").last).to_have_text(re.compile(r"[1-9]\d*%"))


def test_an_admin_cancels_a_query_of_another_node_and_a_reader_cannot_see_it(browser, secure):
    secure.sql(f"CREATE USER reading PASSWORD 'r' IN ROLE reader; ALTER USER trefoil SET statement_timeout = '{PATIENCE}s'")
    with ThreadPoolExecutor(1) as thread, as_admin(browser, secure, "#queries") as page:
        endless = thread.submit(secure.node(2).sql, f"{ENDLESS} AND n::text <> '{MARKUP}'")
        row = page.locator("#running tr", has_text=MARKUP)
        expect(row).to_contain_text("now running")
        with console(browser, secure.node(3), "#queries", username="reading", password="r") as readers:
            expect(readers.locator("#running")).to_have_text("No query is running at this moment.")
        row.get_by_text("Cancel").click()
        assert "due to administrator command" in str(endless.exception(PATIENCE))
        page.reload()
        expect(page.locator("#kinds")).to_contain_text("generate_series(?) AS t(n) WHERE n % ? = ?")
        expect(page.locator("#spent canvas")).to_be_visible()


@pytest.mark.parametrize("way", ["double click", "slow double click", "held keys", "held Enter"])
def test_one_gesture_runs_a_statement_once(browser, secure, way):
    secure.sql("DROP TABLE IF EXISTS counter; CREATE TABLE counter AS SELECT 0 AS n")
    with as_admin(browser, secure, "#sql") as page:
        sent = []
        page.on("request", lambda request: "UPDATE" in (request.post_data or "") and sent.append(request))
        page.fill("#statement", "UPDATE counter SET n = n + 1")
        if way == "double click":
            page.dblclick("#run")
        elif way == "slow double click":
            page.click("#run")
            expect(page.locator("#outcome")).to_contain_text("UPDATE in")
            page.mouse.down(click_count=2)
            page.mouse.up(click_count=2)
        elif way == "held Enter":
            page.focus("#run")
            page.keyboard.down("Enter")
            expect(page.locator("#outcome")).to_contain_text("UPDATE in")
            page.keyboard.down("Enter")
            page.keyboard.up("Enter")
        else:
            page.keyboard.down("Control")
            page.keyboard.down("Enter")
            expect(page.locator("#outcome")).to_contain_text("UPDATE in")
            page.keyboard.down("Enter")
            page.keyboard.up("Enter")
            page.keyboard.up("Control")
        expect(page.locator("#outcome")).to_contain_text("UPDATE in")
        run(page, "SELECT n AS once FROM counter")
        expect(page.locator("#result")).to_have_text("once1")
        assert len(sent) == 1
        for _ in range(2):
            run(page, "UPDATE counter SET n = n + 1")
            expect(page.locator("#outcome")).to_contain_text("UPDATE in")
    assert secure.value("SELECT n FROM counter") == 3
    secure.sql("DROP TABLE counter")


def test_a_write_whose_answer_is_lost_is_saved_once_and_said_to_be_unknown(browser, node):
    node.sql("CREATE TABLE counter AS SELECT 0 AS n")
    with losing_answers(node.node(1).http_port, to=b"UPDATE counter") as port:
        with console(browser, SimpleNamespace(authorities=None, http_port=port), "#sql") as page:
            run(page, "SELECT n AS before FROM counter")
            expect(page.locator("#result")).to_have_text("before0")
            run(page, "UPDATE counter SET n = n + 1")
            expect(page.locator("#result .bad")).to_contain_text("before you run it again")
    assert node.value("SELECT n FROM counter") == 1


def test_stop_does_not_say_that_nothing_was_saved(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        run(page, f"CREATE TABLE stopped AS {ENDLESS}")
        page.dblclick("#stop")
        expect(page.locator("#result .bad")).to_contain_text("may have been saved")
        expect(page.locator("#statement")).to_have_value(re.compile("CREATE TABLE stopped"))


def test_arrays_and_bars_misstate_no_value(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        run(page, "SELECT ARRAY[1, NULL, 3], ARRAY['a,b', 'c'], ARRAY['NULL', '', '\"']")
        expect(page.locator("#result td")).to_have_text(["{1,NULL,3}", '{"a,b",c}', r'{"NULL","","\""}'])
        run(page, "SELECT 'T' || n, CASE n WHEN 2 THEN -1148279 ELSE 1148279 END FROM generate_series(1, 80) n")
        expect(page.locator("#plot h3")).to_contain_text("The first 30 of 80 rows")
        expect(page.locator(".ranking .quiet").first).to_have_text("1148279")
        colours = page.locator(".ranking i").evaluate_all("all => all.map(it => getComputedStyle(it).backgroundColor)")
        assert colours[0] == colours[2] != colours[1]


def test_a_chart_has_every_row_and_room_for_its_labels(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        page.evaluate("() => { const Plot = uPlot; uPlot = function (...all) { return (window.plot = new Plot(...all)); }; }")
        run(page, "SELECT date '2026-03-01' + n / 2, 700000000 + n AS kw FROM generate_series(0, 5) n")
        expect(page.locator("#plot canvas")).to_be_visible()
        assert page.evaluate("plot.data.slice(1).flat().sort()") == [700000000 + n for n in range(6)]
        page.wait_for_function("() => plot.axes[0]._values?.includes('3/2/26')")
        assert page.evaluate("""() => {
            plot.ctx.font = plot.axes[1].font[0];
            return plot.axes[1]._values.every((it) => plot.ctx.measureText(it).width < plot.bbox.left);
        }""")


def test_cancel_reaches_only_the_query_that_the_pointer_was_aimed_at(browser, secure):
    def running():
        rows = secure.sql("SELECT sql, id FROM system.queries WHERE state = 'running'")
        return {sql.split("'")[1]: number for sql, number in rows if sql.startswith(ENDLESS)}

    with ThreadPoolExecutor(3) as threads, as_admin(browser, secure, "#queries") as page:
        try:
            for number, name in enumerate(["earliest", "aimed", "latest"], 1):
                threads.submit(secure.node(number).sql, f"{ENDLESS} AND n::text <> '{name}'")
                expect(page.locator("#running tr", has_text=f"'{name}'")).to_contain_text("now running")
            page.locator("#running tr", has_text="'aimed'").get_by_text("Cancel").hover()
            secure.sql(f"CANCEL QUERY {running()['earliest']}")
            expect(page.locator("#running tr:not(.ended)", has_text="'earliest'")).to_have_count(0)
            page.mouse.down()
            page.mouse.up()
            wait_until(lambda: len(running()) == 1, "a second query is cancelled")
            assert list(running()) == ["latest"]
            page.mouse.move(0, 0)
            expect(page.locator("#running tbody tr")).to_have_count(1)
        finally:
            for number in running().values():
                secure.sql(f"CANCEL QUERY {number}")


def test_numbers_are_shown_with_all_their_digits(browser, secure):
    numbers = ["99999999999999.99", "1.50", "0.10000000000000000001", "1000000000000000000000000"]
    with as_admin(browser, secure, "#sql") as page:
        run(page, f"SELECT {', '.join(numbers)}, ARRAY[{numbers[0]}]")
        expect(page.locator("#result td")).to_have_text([*numbers, f"{{{numbers[0]}}}"])


@pytest.mark.parametrize("zone", ["America/Los_Angeles", "Pacific/Auckland"])
@pytest.mark.parametrize("ty", ["date", "timestamp", "timestamptz"])
def test_a_chart_has_the_dates_of_its_rows_in_every_zone(browser, secure, zone, ty):
    with as_admin(browser, secure, "#sql", zone) as page:
        page.evaluate("() => { const Plot = uPlot; uPlot = function (...all) { return (window.plot = new Plot(...all)); }; }")
        run(page, f"SELECT (date '2026-03-01' + n)::{ty}, n FROM generate_series(0, 9) n")
        expect(page.locator("#plot canvas")).to_be_visible()
        # The ticks are whole days, so the first point must lie on one, and that must have its date.
        first, label = page.evaluate("[plot.data[0][0], plot.axes[0].values(plot, [plot.data[0][0]], 0, 0, 86400)[0]]")
        assert (first % 86400, label) == (0, "3/1/26")


def test_neither_a_stranger_nor_another_site_can_use_it(browser, secure):
    address = f"https://127.0.0.1:{secure.node(1).http_port}"
    with browser.new_context(ignore_https_errors=True) as stranger:
        for path in ["/", "/console/main.js", "/console/overview"]:
            assert stranger.request.get(address + path).status == 401

    # The browser has the admin's password, and another site has it post a form and load a frame.
    with browser.new_context(http_credentials={"username": "trefoil", "password": secure.password}, ignore_https_errors=True) as context:
        page = context.new_page()
        page.goto(address)
        page.goto(f"https://localhost:{secure.node(2).http_port}/live")
        page.set_content(f"""
            <iframe src="{address}/"></iframe>
            <form method="post" action="{address}/sql" enctype="text/plain"><input name="DROP TABLE readings --"></form>""")
        assert page.frames[1].locator("nav").count() == 0
        with page.expect_response(f"{address}/sql") as posted:
            page.evaluate("document.forms[0].submit()")
        assert posted.value.status == 403
    assert secure.value("SELECT count(*) FROM readings") > 0


def test_the_map_shows_lag_a_dead_node_and_the_rebuild_of_its_replicas(browser, up):
    cluster = up(4, grace="3s", log_tail="1KiB", copy_rate="16KiB")
    cluster.sql(readings.create())
    cluster.sql(f"""INSERT INTO readings SELECT '{readings.START}'::timestamptz + n / 100 * interval '1 second',
        'r', 's' || n % 20, 'm', 't' || n % 100, 'x', sin(n) FROM generate_series(1, 200000) AS numbers(n)""")
    cluster.sql("CHECKPOINT")
    with console(browser, cluster.node(1)) as page:
        expect(page.locator("#health")).to_have_text("4 nodes, 12 replicas")
        expect(page.locator(".layout .name")).to_have_text(LAYOUTS)
        # Each layout has the rows of its own question in one piece, and the first one has the others' scattered.
        expect(page.locator(".question.suited > :last-child")).to_have_text(["1 piece"] * 3)
        expect(page.locator(".layout-0 .question > :last-child")).to_have_text(["1 piece", "4 pieces", "16 pieces"])
        for position in range(3):
            expect(page.locator(f".node .layout-{position} .replica")).to_have_count(4)
        wait_until(lambda: sum(2 * point["rows"] for point in page.request.get(f"{page.url}console/overview").json()["history"]) == 200_000, "the charts have the rows")

        (cluster.node(2).data / "apply-delay").write_text("5000")
        wait_until(lambda: "apply-delay" in cluster.node(2).log(), "node 2 lags")
        readings.copy(cluster, grid(range(-1, 0)))
        expect(page.locator(".node", has_text="Node 2").locator(".replica.lagging").first).to_be_visible()
        (cluster.node(2).data / "apply-delay").unlink()

        cluster.node(4).kill()
        expect(page.locator("#health")).to_have_text("1 of 4 nodes down")
        expect(page.locator("#problems")).to_contain_text("node 4 is down")
        expect(page.locator(".node.down .replica.out").first).to_be_visible()
        expect(page.locator(".node .replica.building").first).to_have_attribute("title", re.compile(r"copying from node \d: \d+%"))
        expect(page.locator(".rebuild").first).to_contain_text("to copy")


def test_the_header_tells_of_lost_replicas_on_every_page_although_all_nodes_are_up(browser, up):
    cluster = up(log_tail="1KiB", copy_rate="16KiB")
    cluster.sql(readings.create())
    # So many that no rebuild ends within the test's patience.
    cluster.sql(f"""INSERT INTO readings SELECT '{readings.START}'::timestamptz + n / 100 * interval '1 second',
        'r', 's' || n % 20, 'm', 't' || n % 100, 'x', sin(n) FROM generate_series(1, 800000) AS numbers(n)""")
    cluster.sql("CHECKPOINT")
    cluster.node(3).kill()
    shutil.rmtree(cluster.node(3).data)
    cluster.node(3).start()
    with console(browser, cluster.node(1), "#sql") as page:
        expect(page.locator("#health.bad")).to_have_text(re.compile(r"\d+ replicas? lost"))


def test_the_header_tells_of_a_cluster_that_cannot_lose_a_node(browser, up):
    cluster = up(2)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(2))
    with console(browser, cluster.node(1), "#queries") as page:
        expect(page.locator("#health.bad")).to_have_text("Cannot lose a node")


def test_the_header_says_that_its_own_node_hangs_before_the_request_times_out(browser, cluster):
    with console(browser, cluster.node(1), "#queries") as page:
        expect(page.locator("#health")).to_have_text("3 nodes, 0 replicas")
        with cluster.node(1).paused():
            expect(page.locator("#health.bad")).to_contain_text("this node has not answered for")
        expect(page.locator("#health")).to_have_text("3 nodes, 0 replicas")


def test_the_slowest_query_of_a_burst_is_listed(browser, up):
    cluster = up(1, slow_query="1us")
    with cluster.connect() as connection:
        for number in range(400):
            size = 2_000_000 if number == 200 else 1
            connection.execute(f"SELECT count(*) AS burst_{number}_ FROM generate_series(1, {size}) n WHERE n % 7 = 3")
    slowest = cluster.value("SELECT sql FROM system.queries WHERE sql LIKE 'SELECT count(*) AS burst%' ORDER BY duration_ms DESC LIMIT 1")
    with console(browser, cluster.node(1), "#queries") as page:
        expect(page.locator("#slow")).to_contain_text(slowest)


def test_node_cards_name_the_layouts_of_the_chosen_table_and_keep_other_tables_apart(browser, cluster):
    for table, tag, shards in ("a", "site", 1), ("b", "mast", 2):
        layouts = f"{table}_time (time), {table}_tag ({tag}, time), {table}_kind (kind, time)"
        cluster.sql(f"""CREATE TABLE {table} (time timestamptz, {tag} text, kind text, v real, PRIMARY KEY (time, {tag}, kind))
            WITH (layouts = '{layouts}', shards = {shards})""")
        cluster.sql(f"INSERT INTO {table} VALUES ('2026-01-01', 'x', 'y', 1)")
    with console(browser, cluster.node(1)) as page:
        for table, other, shards in ("b", "a", 2), ("a", "b", 1):
            page.select_option("#table", table)
            names = [f"{table}_time", f"{table}_tag", f"{table}_kind"]
            expect(page.locator(".node").first.locator(".holding code")).to_have_text([*names, "other tables"])
            for name in names:
                row = page.locator(".holding", has=page.get_by_text(name, exact=True))
                expect(row.locator(".replica")).to_have_count(shards)
                expect(row.locator(f'.replica[title^="{table}, {name},"]')).to_have_count(shards)
            expect(page.locator(f'.holding.layout-3 .replica[title^="{other},"]')).to_have_count(3 * (3 - shards))


def test_an_error_in_the_middle_of_an_answer_is_shown_as_itself(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        # Over a megabyte comes before the error, so the status has been sent.
        run(page, "SELECT n, 1 / (150000 - n) FROM generate_series(1, 200000) n")
        expect(page.locator("#result .bad")).to_contain_text("division by zero")


def test_a_write_shows_how_many_rows_it_changed(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        for statement, outcome in [
            ("CREATE TABLE changed (n integer)", r"CREATE TABLE in [^:]*$"),
            ("INSERT INTO changed VALUES (1), (2), (3)", r"INSERT.*: 3 rows$"),
            ("UPDATE changed SET n = 0 WHERE n = 1", r"UPDATE.*: 1 row$"),
            ("DELETE FROM changed WHERE n > 7", r"DELETE.*: 0 rows$"),
            ("DROP TABLE changed", r"DROP TABLE in [^:]*$"),
        ]:
            run(page, statement)
            expect(page.locator("#outcome")).to_have_text(re.compile(outcome))


def test_a_thousand_nodes_fit_on_the_page_and_those_in_trouble_stand_out(browser, secure):
    """The nodes here are copies of a real one's part of the overview."""

    def enlarge(route):
        overview = route.fetch().json()
        real, chosen = overview["nodes"][0], re.search(r"node=(\d+)", route.request.url)
        replicas = lambda id: real["replicas"] if chosen and int(chosen[1]) == id else []
        overview["nodes"] = [real | {"id": id, "replicas": replicas(id)} for id in range(1, 1001)]
        overview["nodes"][499]["status"] = None
        route.fulfill(body=json.dumps(overview))

    with as_admin(browser, secure) as page:
        page.route("**/console/overview*", enlarge)
        expect(page.locator(".tile")).to_have_count(1000)
        assert page.locator("#tiles").bounding_box()["height"] < page.viewport_size["height"]
        expect(page.locator(".node h3")).to_contain_text(["Node 500"])
        page.get_by_title("Node 777:").click()
        expect(page.locator(".node", has_text="Node 777").locator(".replica")).to_have_count(4)
        page.unroute_all(behavior="ignoreErrors")


@known_under_load("the header counts the nodes that are down, and goes no further")
def test_the_header_says_that_writes_are_refused_without_a_majority(browser, cluster):
    with console(browser, cluster.node(1), "#queries") as page:
        expect(page.locator("#health")).to_have_text("3 nodes, 0 replicas")
        cluster.kill(cluster.nodes[1:])
        expect(page.locator("#health.bad")).to_contain_text(re.compile("refus", re.IGNORECASE), timeout=10_000)


@known_under_load("it shows only the estimates of blocks")
def test_the_editor_shows_the_prices_by_which_a_layout_was_chosen(browser, secure):
    with as_admin(browser, secure, "#sql") as page:
        run(page, "SELECT avg(value) FROM readings WHERE sensor = 'x002'")
        expect(page.locator(".cost .name")).to_have_text(LAYOUTS)
        assert re.search(r"\d ms", page.locator(".cost").first.inner_text())
