// Usage: node resend.js MODULE PORT. Says when it is connected, writes once with ioredis when its input ends, and
// prints what that reports.
const [name, port] = process.argv.slice(2);
const Redis = require(name);

// It does not name itself, like ioredis before 5.8.
const redis = new Redis({ host: "127.0.0.1", port: Number(port), disableClientInfo: true });
redis.on("error", () => {});
redis
  .ping()
  .then(() => console.log("connected"))
  .then(() => new Promise((resolve) => process.stdin.on("end", resolve).resume()))
  .then(() => redis.hset("resent", "volume", 1))
  .then(() => "acknowledged", String)
  .then(console.log)
  .finally(() => redis.disconnect());
