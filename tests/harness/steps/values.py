"""Steps of `writes/test_values.py` that other tests share."""


class Refused(Exception):
    pass


def run(connection, sql, values=(), types=None, formats=None, binary=False):
    """The rows, as the server wrote them."""
    result = connection.pgconn.exec_params(sql.encode(), list(values), types, formats, int(binary))
    if state := result.error_field(ord("C")):
        raise Refused(f"{state.decode()} {result.error_field(ord('M')).decode()}")
    return [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
