import java.sql.*;

class Example {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:5432/trefoil?user=trefoil")) {
            PreparedStatement insert = connection.prepareStatement("INSERT INTO readings VALUES (?, 'north', 'S001', 'V90', ?, 'jdbc', ?)");
            for (int n = 0; n < 1000; n++) {
                insert.setTimestamp(1, new Timestamp(System.currentTimeMillis()));
                insert.setString(2, "T" + n);
                insert.setDouble(3, n / 2.0);
                insert.addBatch();
            }
            insert.executeBatch();

            // Outside autocommit, the driver fetches a large answer a part at a time.
            connection.setAutoCommit(false);
            PreparedStatement query = connection.prepareStatement("SELECT value FROM readings WHERE sensor = ?");
            query.setString(1, "jdbc");
            query.setFetchSize(100);
            double sum = 0;
            for (ResultSet rows = query.executeQuery(); rows.next(); ) sum += rows.getDouble(1);
            System.out.println(sum);
        }
    }
}
