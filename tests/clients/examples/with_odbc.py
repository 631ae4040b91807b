import pyodbc

connection = pyodbc.connect("DRIVER={PostgreSQL Unicode};SERVER=127.0.0.1;PORT=5432;DATABASE=trefoil;UID=trefoil")
cursor = connection.cursor()
print([table.table_name for table in cursor.tables(tableType="TABLE")])
print([(column.column_name, column.type_name, column.nullable) for column in cursor.columns("readings")])
print([key.column_name for key in cursor.primaryKeys("readings")])
print([index.column_name for index in cursor.statistics("readings")], cursor.foreignKeys("readings").fetchall())
print(cursor.execute("SELECT count(*), max(value) FROM readings WHERE site = ? AND sensor = ?", "s001", "x000").fetchone())
