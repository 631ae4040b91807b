// Inserts rows into a table like `readings` by JDBC batches, and prints the rows a second.
// Usage: java -cp postgresql.jar Batch.java URL TABLE ROWS [NUMBER_OF_A_BAD_ROW]

import java.sql.*;

public class Batch {
    public static void main(String[] arguments) throws Exception {
        int rows = Integer.parseInt(arguments[2]);
        int bad = arguments.length > 3 ? Integer.parseInt(arguments[3]) : -1;
        String sql = "INSERT INTO " + arguments[1] + " VALUES (?, ?, ?, ?, ?, ?, ?)";
        try (Connection connection = DriverManager.getConnection(arguments[0]);
                PreparedStatement insert = connection.prepareStatement(sql)) {
            long start = System.currentTimeMillis();
            for (int row = 0; row < rows; row++) {
                insert.setTimestamp(1, new Timestamp(start - row / 1000 * 1000));
                insert.setString(2, "r" + row % 4);
                insert.setString(3, row == bad ? null : "s" + row % 20);
                insert.setString(4, "m" + row % 2);
                insert.setString(5, "t" + row % 100);
                insert.setString(6, "x" + row % 1000 / 100);
                insert.setDouble(7, row);
                insert.addBatch();
                if (row % 5000 == 4999 || row == rows - 1) insert.executeBatch();
            }
            System.out.println(rows * 1000L / Math.max(1, System.currentTimeMillis() - start));
        } catch (BatchUpdateException error) {
            System.out.println(error.getSQLState() + " " + error.getNextException().getMessage());
        }
    }
}
