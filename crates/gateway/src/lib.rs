//! The client protocols: PostgreSQL, Flight SQL and HTTP.
