"""A series of statements on one connection, which must go as it does with PostgreSQL."""

import psycopg


def converse(connection, statements, **how):
    """The tag and the answer, or else the SQLSTATE, of each statement. Bars come between them."""
    for sql in statements.split("|"):
        try:
            cursor = connection.execute(sql, **how)
            names = cursor.description and [column.name for column in cursor.description]
            answer = names and (names, cursor.fetchall())
            yield sql, cursor.statusmessage.replace("SHOW", "SELECT 1"), answer
        except psycopg.Error as error:
            yield sql, error.sqlstate


def assert_goes_as_with(postgres, server, statements, **how):
    """Holds the conversation on a new connection to each."""
    plain = {"prepare_threshold": None}
    with server.connect(**plain) as ours, postgres.connect(**plain) as theirs:
        replies = [list(converse(it, statements, **how)) for it in (ours, theirs)]
    different = [f"{own}\n{other}" for own, other in zip(*replies, strict=True) if own != other]
    assert not different, "\n\n".join(different)
