"""Real clients of one node, by each of its three protocols, which all report failure in the same way."""

import contextlib
import gzip
import http.client
import json
import re
import ssl
import time
import urllib.parse
from pathlib import Path

import adbc_driver_flightsql.dbapi
import adbc_driver_manager
import psycopg
import psycopg.generators
import pyarrow as pa
from adbc_driver_flightsql import DatabaseOptions

COLUMNS = ["time", "site", "number", "line", "value"]
#: Seconds after which a client gives up on a reply. A node that loses its power closes no connection.
TIMEOUT = 30
#: Stand in for a SQLSTATE when a connection breaks, and when none could be made.
BROKEN, UNSENT = "broken", "unsent"


class Failure(Exception):
    """A call failed."""

    def __init__(self, code, message):
        super().__init__(message)
        self.code = code


def _literals(row):
    return ", ".join("NULL" if it is None else str(it) if isinstance(it, int) else f"'{it}'" for it in row)


class Postgres:
    """psycopg. Each of `WAYS` is a method that writes rows into a table."""

    WAYS = ["executemany", "one_message", "insert_select", "copy"]

    def __init__(self, url):
        keepalive = {"keepalives_idle": 2, "keepalives_interval": 1, "tcp_user_timeout": TIMEOUT * 1000}
        try:
            self._connection = psycopg.connect(url, autocommit=True, connect_timeout=TIMEOUT, **keepalive)
        except psycopg.OperationalError as error:
            # libpq keeps the SQLSTATE of a failed login to itself.
            raise Failure("28P01" if re.search("password|logins", str(error)) else UNSENT, error) from error

    def close(self):
        self._connection.close()

    @contextlib.contextmanager
    def _cursor(self):
        # It may have broken just after it reported another error.
        if self._connection.closed:
            raise Failure(BROKEN, "the connection is closed")
        with self._connection.cursor() as cursor:
            try:
                yield cursor
            except psycopg.Error as error:
                raise Failure(error.sqlstate or BROKEN, error) from error

    def executemany(self, table, rows, rng):
        # A pause of over 100 ms must not have the node save the rows before it.
        pause_at = rng.randrange(10 * len(rows))

        def slowly():
            for place, row in enumerate(rows):
                if place == pause_at:
                    time.sleep(0.15)
                yield row

        with self._cursor() as cursor:
            cursor.executemany(f"INSERT INTO {table} VALUES (%s, %s, %s, %s, %s)", slowly())

    def one_message(self, table, rows, _):
        with self._cursor() as cursor:
            cursor.execute("; ".join(f"INSERT INTO {table} VALUES ({_literals(row)})" for row in rows))

    def insert_select(self, table, rows, _):
        values = ", ".join(f"({place}, {_literals(row)})" for place, row in enumerate(rows))
        source = f"SELECT t::timestamptz, s, n, l, v::float8 FROM (VALUES {values}) AS r (p, t, s, n, l, v) ORDER BY p"
        with self._cursor() as cursor:
            cursor.execute(f"INSERT INTO {table} {source}", prepare=False)

    def copy(self, table, rows, _):
        with self._cursor() as cursor, cursor.copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)

    def query(self, sql, settings):
        with self._cursor() as cursor:
            cursor.execute("; ".join(["RESET ALL", *(f"SET {name} = '{value}'" for name, value in settings.items())]))
            return cursor.execute(sql, prepare=False).fetchall()


class Flight:
    """ADBC's driver for Flight SQL."""

    WAYS = ["executemany", "ingest"]

    def __init__(self, url):
        parts = psycopg.conninfo.conninfo_to_dict(url)
        options = {f"adbc.flight.sql.rpc.timeout_seconds.{call}": str(TIMEOUT) for call in ["query", "fetch", "update"]}
        if is_secure := "sslrootcert" in parts:
            options[DatabaseOptions.TLS_ROOT_CERTS.value] = Path(parts["sslrootcert"]).read_text()
            options |= {"username": parts["user"], "password": parts["password"]}
        address = f"grpc{'+tls' * is_secure}://{parts['host']}:{int(parts['port']) + 2}"
        try:
            self._connection = adbc_driver_flightsql.dbapi.connect(address, options, autocommit=True)
        except adbc_driver_manager.Error as error:
            raise Failure(self._code(error, UNSENT), error) from error

    def close(self):
        with contextlib.suppress(adbc_driver_manager.Error):
            self._connection.close()

    @staticmethod
    def _code(error, if_lost):
        """The server's messages begin with their SQLSTATE, after the driver's own words."""
        if found := re.search(r"\[FlightSQL\] ([0-9A-Z]{5}): ", str(error)):
            return found[1]
        return if_lost if re.search(r"\((Unavailable|DeadlineExceeded|Canceled);", str(error)) else "no SQLSTATE"

    @contextlib.contextmanager
    def _cursor(self):
        try:
            cursor = self._connection.cursor()
            try:
                yield cursor
            finally:
                # Closing is a call of its own, whose failure says nothing about the statement.
                with contextlib.suppress(adbc_driver_manager.Error):
                    cursor.close()
        except (adbc_driver_manager.Error, pa.ArrowException, OSError) as error:
            raise Failure(self._code(error, BROKEN), error) from error

    def executemany(self, table, rows, _):
        with self._cursor() as cursor:
            cursor.executemany(f"INSERT INTO {table} VALUES (?, ?, ?, ?, ?)", rows)

    def ingest(self, table, rows, rng):
        whole = pa.table(dict(zip(COLUMNS, map(list, zip(*rows)))))
        with self._cursor() as cursor:
            cursor.adbc_ingest(table, whole.to_reader(rng.choice([5, len(rows)])), mode="append")

    def query(self, sql, settings):
        with self._cursor() as cursor:
            headers = {f"adbc.flight.sql.rpc.call_header.{name}": str(value) for name, value in settings.items()}
            cursor.adbc_statement.set_options(**headers)
            cursor.execute(sql)
            return list(zip(*(column.to_pylist() for column in cursor.fetch_arrow_table().columns)))


class Http:
    """Line protocol and SQL, on a connection that is kept alive."""

    WAYS = ["lines", "insert"]
    #: The statuses that tell a client to send a request again, and the errors for which it should.
    AGAIN, PASSING = {429, 503, 504}, {"57P03", "53000", "53100", "40003"}

    def __init__(self, url):
        parts = psycopg.conninfo.conninfo_to_dict(url)
        address = {"host": parts["host"], "port": int(parts["port"]) + 1, "timeout": TIMEOUT}
        self._headers = {"Authorization": f"Token {parts['user']}:{parts.get('password', '')}"}
        if "sslrootcert" in parts:
            context = ssl.create_default_context(cafile=parts["sslrootcert"])
            self._connection = http.client.HTTPSConnection(**address, context=context)
        else:
            self._connection = http.client.HTTPConnection(**address)
        try:
            self._connection.connect()
        except OSError as error:
            raise Failure(UNSENT, repr(error)) from error

    def close(self):
        self._connection.close()

    def _request(self, method, path, body=None, headers=None):
        try:
            self._connection.request(method, path, body, self._headers | (headers or {}))
            response = self._connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            raise Failure(BROKEN, repr(error)) from error

    def _post(self, path, body, headers=None, accepted=()):
        status, answer = self._request("POST", path, body, headers)
        if status >= 300 and status not in accepted:
            code = json.loads(answer)["sqlstate"]
            is_fitting = (status in self.AGAIN) == (code in self.PASSING)
            raise Failure(code if is_fitting else f"{code} with the status {status}", answer)
        return answer

    def lines(self, table, rows, rng):
        def line(when, site, number, row, value):
            tags = f"{f',site={site}' if site else ''},number={number},line={row}"
            return f"{table}{tags} value={value} {int(when.timestamp())}\n"

        text = "".join(line(*row) for row in rows).encode()
        body, headers = rng.choice([(text, {}), (gzip.compress(text), {"Content-Encoding": "gzip"})])
        bad = [(number, "23502") for number, row in enumerate(rows, 1) if row[1] is None]
        answer = self._post("/api/v2/write?precision=s", body, headers, accepted=[422] if bad else [])
        said = json.loads(answer) if answer else {"saved": len(rows), "lines": []}
        if (said["saved"], [(it["line"], it["sqlstate"]) for it in said["lines"]]) != (len(rows) - len(bad), bad):
            raise Failure("the wrong lines refused", answer)

    def insert(self, table, rows, _):
        self._post("/sql", f"INSERT INTO {table} VALUES " + ", ".join(f"({_literals(row)})" for row in rows))

    def query(self, sql, settings):
        return json.loads(self._post(f"/sql?{urllib.parse.urlencode(settings)}", sql))["rows"]

    def is_ready(self):
        return self._request("GET", "/ready")[0] == 200


PROTOCOLS = [Postgres, Flight, Http]
