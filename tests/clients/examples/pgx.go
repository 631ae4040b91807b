package main

import (
	"context"
	"fmt"
	"log"

	"github.com/jackc/pgx/v5"
)

func main() {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, "postgres://trefoil@127.0.0.1:5432/trefoil")
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close(ctx)

	var highest float64
	sql := "SELECT max(value) FROM readings WHERE site = ANY($1) AND sensor = $2"
	if err := connection.QueryRow(ctx, sql, []string{"s001", "s002"}, "x000").Scan(&highest); err != nil {
		log.Fatal(err)
	}
	fmt.Println(highest)
}
