import java.sql.*;

class Example {
    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:arrow-flight-sql://127.0.0.1:5434?useEncryption=false&user=trefoil&password=";
        try (Connection connection = DriverManager.getConnection(url);
             Statement insert = connection.createStatement();
             PreparedStatement query = connection.prepareStatement("SELECT max(value) FROM readings WHERE sensor = ?")) {
            insert.executeUpdate("INSERT INTO readings VALUES (now(), 'north', 'S001', 'V90', 'T1', 'flight', 1612.5)");
            query.setString(1, "flight");
            try (ResultSet rows = query.executeQuery()) {
                while (rows.next()) System.out.println(rows.getDouble(1));
            }
        }
    }
}
