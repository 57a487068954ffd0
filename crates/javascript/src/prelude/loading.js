// Lets the top-level code of a package read the time and random numbers, and log. The values are
// constant, so that every node builds the same heap. The project's own top-level code gets an error.

let seed = 1;

/** The Lehmer generator MINSTD. Packages that build unique keys need distinct values. */
function generateRandom() {
  seed = (seed * 48_271) % 0x7fff_ffff;
  return seed / 0x7fff_ffff;
}

/** compile.rs sets this variable during the top-level code of each dependency. */
function isPackageLoading() {
  return Reflect.get(globalThis, "$isPackageLoading");
}

/** @param {Host} host */
export default function installLoadingValues(host) {
  const { readTime, generateRandom: generateRunRandom, writeLog } = host;
  host.readTime = () => (isPackageLoading() ? 0 : readTime());
  host.generateRandom = () => (isPackageLoading() ? generateRandom() : generateRunRandom());
  host.writeLog = (line) => (isPackageLoading() ? undefined : writeLog(line));
}
