//go:build ignore

// Inserts rows into a table like `readings` by pgx's batches, and prints the rows a second.
// Usage: go run batch.go URL TABLE ROWS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
)

func main() {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close(ctx)
	rows, _ := strconv.Atoi(os.Args[3])
	sql := "INSERT INTO " + os.Args[2] + " VALUES ($1, $2, $3, $4, $5, $6, $7)"
	start, batch := time.Now(), &pgx.Batch{}
	for row := range rows {
		batch.Queue(sql, start.Add(-time.Duration(row/1000)*time.Second), fmt.Sprint("r", row%4), fmt.Sprint("s", row%20),
			fmt.Sprint("m", row%2), fmt.Sprint("t", row%100), fmt.Sprint("x", row%1000/100), float64(row))
		if batch.Len() == 5000 || row == rows-1 {
			if err := connection.SendBatch(ctx, batch).Close(); err != nil {
				log.Fatal(err)
			}
			batch = &pgx.Batch{}
		}
	}
	fmt.Println(int(float64(rows) / time.Since(start).Seconds()))
}
