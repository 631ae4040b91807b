import java.sql.*;
import java.util.*;

/** Uses Flight SQL's JDBC driver as a database tool would, and prints a line for each thing that it finds. */
public class FlightJdbc {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            Statement plain = connection.createStatement();
            plain.execute("CREATE TABLE by_jdbc (time timestamptz, turbine text, kw float8, n int, ok bool, PRIMARY KEY (time, turbine))");

            Calendar utc = Calendar.getInstance(TimeZone.getTimeZone("UTC"));
            long start = Long.parseLong(arguments[1]);
            PreparedStatement insert = connection.prepareStatement("INSERT INTO by_jdbc VALUES (?, ?, ?, ?, ?)");
            for (int n = 0; n < 1000; n++) {
                insert.setTimestamp(1, new Timestamp(start + n * 1000L), utc);
                insert.setString(2, "T" + n % 10);
                insert.setDouble(3, n / 2.0);
                insert.setObject(4, n % 2 == 0 ? null : n);
                insert.setBoolean(5, n % 2 == 0);
                insert.addBatch();
            }
            insert.executeBatch();
            System.out.println("updated " + plain.executeUpdate("INSERT INTO by_jdbc (time, turbine) VALUES (now(), 'other')"));

            PreparedStatement query = connection.prepareStatement(
                "SELECT turbine, count(*), count(n), sum(kw), bool_and(ok) FROM by_jdbc WHERE turbine = ? AND kw >= ? GROUP BY 1");
            for (String turbine : List.of("T1", "T2")) {
                query.setString(1, turbine);
                query.setDouble(2, 250);
                print("panel", query.executeQuery(), "1", "2", "3", "4", "5");
            }
            ResultSet first = plain.executeQuery("SELECT min(time) FROM by_jdbc");
            first.next();
            System.out.println("first " + (first.getTimestamp(1, utc).getTime() - start));
            first.close();

            DatabaseMetaData metadata = connection.getMetaData();
            System.out.println("product " + metadata.getDatabaseProductName() + " " + metadata.supportsTransactions());
            print("schema", metadata.getSchemas(), "TABLE_CATALOG", "TABLE_SCHEM");
            print("table", metadata.getTables(null, null, "by\\_jdb%", null), "TABLE_NAME", "TABLE_TYPE");
            print("column", metadata.getColumns(null, null, "by_jdbc", "kw"), "COLUMN_NAME", "DATA_TYPE", "TYPE_NAME");
            print("key", metadata.getPrimaryKeys(null, null, "by_jdbc"), "COLUMN_NAME", "KEY_SEQ");
            print("foreign", metadata.getImportedKeys(null, null, "by_jdbc"), "PKTABLE_NAME");
            try {
                plain.executeQuery("SELECT * FROM nowhere");
            } catch (SQLException error) {
                System.out.println("error " + error.getMessage().contains("42P01"));
            }
            // This driver reports a leak if its connection is closed before its statements and answers.
            for (Statement statement : List.of(plain, insert, query)) statement.close();
        }
    }

    static void print(String label, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringJoiner line = new StringJoiner(" ").add(label);
            for (String column : columns) {
                line.add(String.valueOf(column.matches("\\d") ? rows.getObject(Integer.parseInt(column)) : rows.getObject(column)));
            }
            System.out.println(line);
        }
        rows.close();
    }
}
