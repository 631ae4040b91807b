"""Two users and an admin who share a schema, for the tests of rights."""

import pytest

from harness.steps.users import new_user, refused

PAY = """CREATE TABLE pay (name text NOT NULL, firm text, note text);
    INSERT INTO pay VALUES ('ann', 'acme', '1'), ('zed', 'other', 'hidden')"""


class Office:
    """An admin, `ada` and `bob`, each connected, with a schema of their own in which `ada` may create."""

    def __init__(self, cluster):
        self.users = {it: new_user(cluster) for it in ["ada", "bob"]}
        self.names = {it: user.name for it, user in self.users.items()}
        self.connections = {"admin": cluster.connect()} | {it: user.postgres() for it, user in self.users.items()}
        self.admin("CREATE SCHEMA {ada}; GRANT CREATE ON SCHEMA {ada} TO {ada}")
        for who in self.connections:
            self.run(who, "SET search_path = {ada}")
        self.admin(PAY)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for connection in self.connections.values():
            connection.close()
        self.users["ada"].node.sql(f"DROP SCHEMA {self.names['ada']} CASCADE")

    def run(self, who, *statements):
        for sql in statements:
            cursor = self.connections[who].execute(sql.format(**self.names), prepare=False)
        return cursor.description and cursor.fetchall()

    def admin(self, *statements):
        return self.run("admin", *statements)

    def denies(self, who, *statements):
        for sql in statements:
            with refused("42501"):
                self.run(who, sql)
                pytest.fail(f"allowed: {sql}")

    def reads(self, who, sql):
        """Often enough for its plan to be cached."""
        return [self.run(who, sql) for _ in range(3)][-1]

    def pin(self):
        return f"SET trefoil.snapshot = {self.admin('SELECT trefoil_snapshot()')[0][0]}"
