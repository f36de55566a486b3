// Usage: client LIBRARY PORT. RedisClientFaultTest describes the input and output.
package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"

	redigo "github.com/gomodule/redigo/redis"
	goredis "gopkg.in/redis.v5"
)

type sendFunc func(name string, arguments []interface{}) (interface{}, error)

func createSender(library string, address string) sendFunc {
	if library == "redigo" {
		pool := &redigo.Pool{MaxIdle: 1, Dial: func() (redigo.Conn, error) {
			return redigo.Dial("tcp", address, redigo.DialUsername("test-user"), redigo.DialPassword("any"))
		}}
		return func(name string, arguments []interface{}) (interface{}, error) {
			connection := pool.Get()
			defer connection.Close()
			return connection.Do(name, arguments...)
		}
	}
	client := goredis.NewClient(&goredis.Options{Addr: address})
	return func(name string, arguments []interface{}) (interface{}, error) {
		command := goredis.NewCmd(append([]interface{}{name}, arguments...)...)
		_ = client.Process(command)
		return command.Result()
	}
}

func main() {
	send := createSender(os.Args[1], "127.0.0.1:"+os.Args[2])
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		arguments := []interface{}{"even"}
		for _, id := range words[1:] {
			arguments = append(arguments, id)
		}
		if reply, err := send(words[0], arguments); err != nil {
			fmt.Println("error")
		} else {
			fmt.Println(strings.Trim(fmt.Sprint(reply), "[]"))
		}
	}
}
