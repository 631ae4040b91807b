//go:build ignore

// Runs queries as a dashboard's data source does, and prints their columns and rows as JSON.
// Usage: go run queries.go URL, with a JSON list of queries as its input.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

type answer struct {
	Columns []string `json:"columns"`
	Rows    [][]any  `json:"rows"`
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, os.Args[1]))
	defer pool.Close()
	var queries []string
	must(0, json.NewDecoder(os.Stdin).Decode(&queries))
	must(0, pool.Ping(ctx))

	var answers []answer
	for _, sql := range queries {
		// As text in the simple protocol, and as binary values from a prepared statement.
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
			rows := must(pool.Query(ctx, sql, mode))
			var found answer
			for _, field := range rows.FieldDescriptions() {
				found.Columns = append(found.Columns, field.Name)
			}
			found.Rows = must(pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() }))
			answers = append(answers, found)
		}
	}
	must(0, json.NewEncoder(os.Stdout).Encode(answers))
}
