// Adds to the heap image what QuickJS creates on first use, and would otherwise create in every run.

/**
 * A built-in function is allocated when its property is first read.
 * @param {string[]} memberNames
 */
function instantiateBuiltIns(memberNames) {
  const names = new Set([...memberNames, "next", "toJSON", "toString", "valueOf"]);
  const TypedArray = Object.getPrototypeOf(Uint8Array);
  const classes = [Object, Array, Number, String, Function, Date, Map, Set, Promise, RegExp];
  const owners = [...classes, TypedArray, DataView].flatMap((type) => [type, type.prototype]);
  for (const owner of [Math, JSON, Reflect, Object.getPrototypeOf([].values()), ...owners]) {
    for (const name of Object.getOwnPropertyNames(owner)) {
      if (names.has(name)) Object.getOwnPropertyDescriptor(owner, name);
    }
  }
}

/**
 * Objects with the same keys share a shape, which exists while one of them does. An object passes
 * through the shape of each prefix of its keys.
 * @param {string[]} keys
 */
function createShapeOwners(keys) {
  const entries = keys.map((key) => [key, 0]);
  return keys.map((_, index) => Object.fromEntries(entries.slice(0, index + 1)));
}

/** @param {Host} host */
export default function installWarmUp(host) {
  host.warmUpImage = (memberNames, keyLists) => {
    instantiateBuiltIns(memberNames);
    host.shapeOwners = [{}, ...keyLists.flatMap(createShapeOwners)];
  };
  // It uses no built-in, because a script may have replaced it.
  host.reserveEntries = (count) => {
    let list = {};
    for (let index = 0; index < count; index++) list = { ["$" + index]: list };
  };
}
