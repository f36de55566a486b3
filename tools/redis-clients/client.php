<?php

// Usage: php client.php LIBRARY PORT. RedisClientFaultTest describes the input and output.

declare(strict_types=1);

[, $library, $port] = $argv;
require 'Predis/Autoloader.php';
Predis\Autoloader::register();

function createClient(string $library, int $port): Redis|Predis\Client
{
    if ($library === 'predis') {
        return new Predis\Client("tcp://127.0.0.1:$port");
    }
    $client = new Redis();
    // After a close within a reply, phpredis reconnects and waits for the remainder.
    $client->connect('127.0.0.1', $port, 0, null, 0, 1);
    return $client;
}

$client = null;
while ($line = fgets(STDIN)) {
    $ids = explode(' ', trim($line));
    $name = array_shift($ids);
    try {
        $client ??= createClient($library, (int) $port);
        $target = $library === 'phpredis-pipeline' ? $client->pipeline() : $client;
        $reply = match (true) {
            $name !== 'smismember' => $target->$name('even', (int) $ids[0]),
            $library === 'predis' => $target->executeCommand(new Predis\Command\RawCommand([$name, 'even', ...$ids])),
            default => $target->rawCommand($name, 'even', ...$ids),
        };
        if ($library === 'phpredis-pipeline') {
            $reply = $client->exec()[0] ?? false;
        }
        echo implode(' ', array_map(fn ($member) => $member ? 1 : 0, is_array($reply) ? $reply : [$reply])), "\n";
    } catch (RedisException | Predis\PredisException) {
        // phpredis does not reconnect after a lost connection.
        $client = null;
        echo "error\n";
    }
}
