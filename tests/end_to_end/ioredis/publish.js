// Usage: node publish.js MODULE PORT. Publishes with a stock ioredis, and fails on any surprise.
const assert = require("node:assert/strict");

const [name, port] = process.argv.slice(2);
const Redis = require(name);

async function main() {
  const redis = new Redis({ host: "127.0.0.1", port: Number(port), connectionName: name });
  const key = `${name}:é`;
  assert.equal(await redis.hset(key, { bid: 1.5, name: "Société" }), 2);
  assert.deepEqual(await redis.hgetall(key), { bid: "1.50", name: "Société" });
  assert.deepEqual(await redis.hmget(key, "ask", "bid"), [null, "1.50"]);
  await assert.rejects(redis.hset(key, "bid", "x"), /not a decimal/);
  await assert.rejects(redis.multi().del(key).hset(key, "nope", 1).exec(), /EXECABORT/);

  const run = await redis.call("KESTREL.OPEN");
  const batch = () => redis.multi().call("KESTREL.BATCH", run, 1).hset(key, "ask", 2).exec();
  const first = await batch();
  assert.deepEqual(first[1], [null, 1]);
  assert.deepEqual(await batch(), first);

  await Promise.all(Array.from({ length: 2000 }, (_, volume) => redis.hset(key, "volume", volume)));
  assert.equal(await redis.hget(key, "volume"), "1999");
  const keys = [];
  for await (const some of redis.scanStream({ match: "K0*", count: 100 })) keys.push(...some);
  assert.equal(keys.length, 999);
  assert.equal(await redis.del(key, "absent"), 1);
  await redis.quit();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
