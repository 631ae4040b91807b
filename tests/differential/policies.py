"""The queries of `structures`, asked by a user whom the same random policies bind in Trefoil and in PostgreSQL."""

import contextlib
from random import Random

import psycopg

from .beside import StructureTrial

TESTS = [
    *("site = 'a'", "site <> 'b'", "site < 'b'", "site IN ('B', 'b')", "site LIKE 'b%'"),
    *("unit = 2", "unit BETWEEN 1 AND 2", "unit > 0", "NOT unit IN (0, 3)", "true"),
]


class PolicyTrial(StructureTrial):
    """An admin asks each query first, so that every cache holds the hidden rows."""

    QUERIES = 150

    def load(self, random: Random) -> None:
        super().load(random)
        self.user = f"maker_{self.seed}"
        statements = [f"CREATE USER {self.user} PASSWORD '{self.user}'"]
        for table in self.tables:
            statements += [f"GRANT SELECT ON {table} TO {self.user}", f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY"]
            for number in range(random.randint(1, 2)):
                condition = random.choice([" AND ", " AND ", " OR "]).join(random.sample(TESTS, random.randint(1, 2)))
                whom = random.choice([self.user, "PUBLIC"])
                statements.append(f"CREATE POLICY p{number} ON {table} TO {whom} USING ({condition})")
        for statement in statements:
            self.oracle.execute(statement)
            self.clients[0].execute(statement)

    def try_queries(self) -> None:
        with contextlib.ExitStack() as stack:
            admins = self.clients
            makers = [
                stack.enter_context(psycopg.connect(url, autocommit=True, user=self.user, password=self.user))
                for url in self.urls
            ]
            for table, size in self.tables.items():
                self.outcome.counts["rows that policies hide"] += size - makers[0].execute(f"TABLE {table}").rowcount
            for number in range(self.QUERIES):
                for role, clients in ("NONE", admins), (self.user, makers):
                    self.oracle.execute(f"SET ROLE {role}")
                    self.clients = clients
                    self.try_query(number)
            self.clients = admins
