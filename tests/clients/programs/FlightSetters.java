import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Runs statements with one parameter through Flight SQL's JDBC driver. Each is given as its text, a kind and a value. */
public class FlightSetters {
    public static void main(String[] arguments) throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        Connection connection = DriverManager.getConnection(arguments[0]);
        for (int at = 1; at < arguments.length; at += 3) {
            try {
                PreparedStatement statement = connection.prepareStatement(arguments[at]);
                set(statement, arguments[at + 1], arguments[at + 2]);
                if (arguments[at].startsWith("SELECT")) {
                    ResultSet rows = statement.executeQuery();
                    System.out.println(rows.next() ? rows.getString(1) : "no row");
                } else {
                    System.out.println("saved " + statement.executeUpdate());
                }
            } catch (SQLException | RuntimeException refusal) {
                if (!refusal.getMessage().matches("(?s).*22...: .*")) throw refusal;
                System.out.println("refused");
            }
        }
        // This driver reports a leak if its connection is closed before its statements and answers.
        System.exit(0);
    }

    static void set(PreparedStatement statement, String kind, String value) throws SQLException {
        switch (kind) {
            case "decimal" -> statement.setBigDecimal(1, new BigDecimal(value));
            case "double" -> statement.setDouble(1, Double.parseDouble(value));
            case "long" -> statement.setLong(1, Long.parseLong(value));
            case "time" -> statement.setTime(1, Time.valueOf(value), Calendar.getInstance());
            case "null" -> statement.setObject(1, null);
            default -> statement.setString(1, value);
        }
    }
}
