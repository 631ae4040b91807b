//! Tables, layouts, rows, stamps, ids and errors.
