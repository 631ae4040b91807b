// Prints what JDBC's DatabaseMetaData says of the table `readings`, a line for each row.
// Usage: java -cp postgresql.jar Metadata.java URL

import java.sql.*;
import java.util.*;

public class Metadata {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            DatabaseMetaData data = connection.getMetaData();
            String table = "readings";
            print("catalogs", data.getCatalogs(), "TABLE_CAT", "trefoil");
            print("schemas", data.getSchemas(), "TABLE_SCHEM", "public");
            print("tables", data.getTables(null, "public", "read%", new String[] {"TABLE", "VIEW"}));
            print("columns", data.getColumns(null, "public", table, "%"));
            print("primary keys", data.getPrimaryKeys(null, "public", table));
            print("best row identifier", data.getBestRowIdentifier(null, "public", table, 0, true));
            print("imported keys", data.getImportedKeys(null, "public", table));
            print("exported keys", data.getExportedKeys(null, "public", table));
            print("indexes", data.getIndexInfo(null, "public", table, false, true), "CARDINALITY", "PAGES");
            print("table privileges", data.getTablePrivileges(null, "public", table), "PRIVILEGE", "SELECT");
            print("column privileges", data.getColumnPrivileges(null, "public", table, "value"), "PRIVILEGE", "SELECT");
            print("functions", data.getFunctions(null, "public", "%"));
            print("procedures", data.getProcedures(null, "public", "%"));
            print("function columns", data.getFunctionColumns(null, "public", "%", "%"));
            print("user types", data.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}));
            print("types", data.getTypeInfo(), "TYPE_NAME", "timestamptz");
            System.out.println(List.of(data.getMaxColumnNameLength(), data.getUserName(), connection.getSchema(),
                data.getSQLKeywords().contains("vacuum"), connection.getTransactionIsolation(), connection.isValid(60)));

            String sql = "SELECT count(*) AS n, max(time) AS t, array_agg(value) AS v FROM readings WHERE site = ?";
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                System.out.println(statement.getParameterMetaData().getParameterTypeName(1));
                ResultSetMetaData columns = statement.getMetaData();
                for (int at = 1; at <= columns.getColumnCount(); at++) {
                    System.out.println(columns.getColumnLabel(at) + " " + columns.getColumnTypeName(at));
                }
            }
        }
    }

    /** With a column and a value, only the rows that have it. With two columns, all but those columns. */
    static void print(String title, ResultSet rows, String... choice) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        List<String> names = new ArrayList<>();
        for (int at = 1; at <= columns.getColumnCount(); at++) names.add(columns.getColumnLabel(at).toUpperCase());
        boolean filters = choice.length == 2 && !names.contains(choice[1]);
        System.out.println(title + ":");
        while (rows.next()) {
            if (filters && !choice[1].equals(rows.getString(choice[0]))) continue;
            StringJoiner line = new StringJoiner(" ", "  ", "");
            for (String name : names) {
                if (filters || !List.of(choice).contains(name)) line.add(name + "=" + rows.getString(name));
            }
            System.out.println(line);
        }
    }
}
