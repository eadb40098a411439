// Usage: node resend.js MODULE PORT. Writes once with a stock ioredis, and prints what it reports.
const [name, port] = process.argv.slice(2);
const Redis = require(name);

const redis = new Redis({ host: "127.0.0.1", port: Number(port) });
redis.on("error", () => {});
redis
  .hset("resent", "volume", 1)
  .then(() => "acknowledged", String)
  .then(console.log)
  .finally(() => redis.disconnect());
