import javascript from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  { ignores: ["**/target/", "**/dist/", ".cellswarm/"] },
  javascript.configs.recommended,
  ...typescript.configs.recommended,
  { files: ["**/tests/**"], languageOptions: { globals: globals.node } },
  { files: ["**/dashboard/*.js"], languageOptions: { globals: globals.browser } },
];
