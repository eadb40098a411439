// Usage: node resend.js MODULE PORT. Writes once with ioredis, and prints what it reports.
const [name, port] = process.argv.slice(2);
const Redis = require(name);

// It does not name itself, like ioredis before 5.8.
const redis = new Redis({ host: "127.0.0.1", port: Number(port), disableClientInfo: true });
redis.on("error", () => {});
redis
  .hset("resent", "volume", 1)
  .then(() => "acknowledged", String)
  .then(console.log)
  .finally(() => redis.disconnect());
