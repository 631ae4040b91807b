"""One user's way to a node of a secure cluster, by each of the three protocols."""

import base64
import http.client
import json
import ssl

import adbc_driver_flightsql.dbapi
import adbc_driver_manager
import psycopg
import pyarrow as pa
from adbc_driver_flightsql import DatabaseOptions

from .readings import at
from .waiting import PATIENCE

TABLE_WITH = "CREATE TABLE {} (time timestamptz, tag text, value float8, PRIMARY KEY (time, tag)) WITH ({})"
TABLE = TABLE_WITH.format("{}", "on_duplicate = 'replace'")


class Refused(Exception):
    """The node said no. `sqlstate` says why."""

    def __init__(self, sqlstate, message):
        super().__init__(message)
        self.sqlstate = sqlstate


class User:
    def __init__(self, node, name, password):
        self.node, self.name, self.password = node, name, password

    def postgres(self, **options):
        return self.node.connect(**{"user": self.name, "password": self.password} | options)

    def flight(self, **options):
        trust = {DatabaseOptions.TLS_ROOT_CERTS.value: self.node.authorities.read_text()}
        login = {"username": self.name, "password": self.password} if self.name else {}
        url = f"grpc+tls://localhost:{self.node.flight_port}"
        return adbc_driver_flightsql.dbapi.connect(url, trust | (options or login), autocommit=True)

    def http(self, path, body=None, headers=None):
        """Makes a request, with Basic authentication unless `headers` are given. Returns its answer."""
        if headers is None and self.name:
            pair = base64.b64encode(f"{self.name}:{self.password}".encode()).decode()
            headers = {"Authorization": f"Basic {pair}"}
        context = ssl.create_default_context(cafile=self.node.authorities)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        port = self.node.http_port
        connection = http.client.HTTPSConnection("localhost", port, timeout=PATIENCE, context=context)
        try:
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            response = connection.getresponse()
            answer = response.read().decode()
        finally:
            connection.close()
        if response.status >= 400:
            raise Refused(json.loads(answer)["sqlstate"], answer)
        return answer

    def run(self, protocol, sql):
        """Runs a statement, or raises `Refused`."""
        if protocol == "http":
            return self.http("/sql", sql)
        return self._with(protocol, lambda cursor: cursor.execute(sql).description and cursor.fetchall())

    def write(self, way, table, tag):
        """Writes one row of `TABLE` in one of the `WAYS_TO_WRITE`, or raises `Refused`."""
        protocol, how = way.split()
        row = f"'{at(0)}'::timestamptz, '{tag}', 1.0"
        if how == "insert":
            self.run(protocol, f"INSERT INTO {table} VALUES ({row})")
        elif how == "select":
            self.run(protocol, f"INSERT INTO {table} SELECT {row}")
        elif how == "prepared":
            self.run(protocol, f"PREPARE p AS INSERT INTO {table} VALUES ({row}); EXECUTE p")
        elif how == "pipeline":
            insert = f"INSERT INTO {table} VALUES (%s, %s, 1)"
            self._with(protocol, lambda cursor: cursor.executemany(insert, [(at(0), tag)] * 2))
        elif how == "parameters":
            insert = f"INSERT INTO {table} VALUES ($1, $2, 1)"
            self._with(protocol, lambda cursor: cursor.executemany(insert, [(at(0), tag)]))
        elif how == "copy":
            self._with(protocol, lambda cursor: _copy(cursor, table, (at(0), tag, 1)))
        elif how == "ingest":
            rows = pa.table({"time": [at(0)], "tag": [tag], "value": [1.0]})
            self._with(protocol, lambda cursor: cursor.adbc_ingest(table, rows, mode="append"))
        else:
            line = f"{table},tag={tag} value=1 {int(at(0).timestamp())}"
            token = {"Authorization": f"Token {self.name}:{self.password}".encode()} if self.name else {}
            self.http("/api/v2/write?org=any&bucket=any&precision=s", line, token)

    def _with(self, protocol, action):
        try:
            with getattr(self, protocol)() as connection, connection.cursor() as cursor:
                return action(cursor)
        except (psycopg.Error, adbc_driver_manager.Error) as error:
            raise Refused(_sqlstate(error), str(error)) from error


PROTOCOLS = ["postgres", "flight", "http"]
WAYS_TO_WRITE = [
    *(f"{protocol} {how}" for protocol in PROTOCOLS for how in ["insert", "select"]),
    *("postgres prepared", "postgres pipeline", "postgres copy"),
    *("flight parameters", "flight ingest", "http lines"),
]


def _copy(cursor, table, row):
    with cursor.copy(f"COPY {table} FROM STDIN") as copy:
        copy.write_row(row)


def _sqlstate(error):
    """Flight's errors begin with it. libpq keeps that of a failed login to itself."""
    if isinstance(error, psycopg.Error) and error.sqlstate:
        return error.sqlstate
    signs = {
        "password authentication failed": "28P01",
        "no password supplied": "28000",
        "too many failed logins": "28000",
        "only connections with TLS": "28000",
    }
    signs |= {f"{code}: ": code for code in ["28000", "28P01", "42501", "57014"]}
    return next((code for sign, code in signs.items() if sign in str(error)), None)
