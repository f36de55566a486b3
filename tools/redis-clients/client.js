// Usage: node client.js LIBRARY PORT. RedisClientFaultTest describes the input and output.
const readline = require('node:readline');

const [library, portText] = process.argv.slice(2);
const address = { host: '127.0.0.1', port: Number(portText) };
const credentials = { username: 'test-user', password: 'any' };

async function createCommands() {
  if (library === 'ioredis') {
    const client = new (require('ioredis'))({ ...address, ...credentials }).on('error', () => {});
    return {
      getbit: ([id]) => client.getbit('even', id),
      scard: () => client.scard('even'),
      sismember: ([id]) => client.sismember('even', id),
      smismember: (ids) => client.smismember('even', ids),
    };
  }
  if (library === 'glide') {
    const { GlideClient, Logger } = require('@valkey/valkey-glide');
    Logger.init('off');
    const client = await GlideClient.createClient({ addresses: [address], credentials, requestTimeout: 60_000 });
    return {
      getbit: ([id]) => client.getbit('even', Number(id)),
      scard: () => client.scard('even'),
      sismember: ([id]) => client.sismember('even', id),
      smismember: (ids) => client.smismember('even', ids),
    };
  }
  const client = require(library).createClient({ socket: address, ...credentials });
  await client.on('error', () => {}).connect();
  return {
    getbit: ([id]) => client.getBit('even', Number(id)),
    scard: () => client.sCard('even'),
    sismember: ([id]) => client.sIsMember('even', id),
    smismember: (ids) => client.smIsMember('even', ids),
  };
}

async function runCommands() {
  const commands = await createCommands();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [name, ...ids] = line.split(' ');
    const output = await commands[name](ids).then(
      (reply) => (name === 'scard' ? `${reply}` : [reply].flat().map((member) => (member ? 1 : 0)).join(' ')),
      () => 'error',
    );
    console.log(output);
  }
  process.exit();
}

runCommands();
