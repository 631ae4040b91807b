import adbc_driver_postgresql.dbapi

with adbc_driver_postgresql.dbapi.connect("postgresql://trefoil@127.0.0.1:5432/trefoil") as connection:
    print(connection.adbc_get_table_schema("readings"))
    with connection.cursor() as cursor:
        sql = "SELECT time, region, site, model, turbine, 'adbc' AS sensor, value FROM readings WHERE sensor = $1"
        cursor.execute(sql, ["x001"])
        print(cursor.adbc_ingest("readings", cursor.fetch_arrow_table(), mode="append"))
        cursor.execute("SELECT site, min(value) FROM readings WHERE sensor = 'adbc' GROUP BY 1 ORDER BY 1")
        print(cursor.fetch_arrow_table())
    connection.commit()
